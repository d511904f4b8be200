#include "data/mixture.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/error.h"

namespace farpipe {
namespace {

uint64_t CountRows(int64_t token_count, int sequence_length) {
  return (token_count + sequence_length - 1) / sequence_length;
}

// Of the first `row_count` rows, the first source has row_count * weight / total weight, rounded
// down. The other sources divide the remaining rows in the same way.
std::vector<uint64_t> DivideRows(const Mixture& mixture, uint64_t row_count) {
  uint64_t remaining_weight = 0;
  for (const MixtureSource& source : mixture) remaining_weight += source.weight;
  std::vector<uint64_t> counts;
  counts.reserve(mixture.size());
  for (const MixtureSource& source : mixture) {
    FARPIPE_CHECK(remaining_weight > 0);
    counts.push_back(
        static_cast<uint64_t>(__uint128_t{row_count} * source.weight / remaining_weight));
    row_count -= counts.back();
    remaining_weight -= source.weight;
  }
  return counts;
}

SourcePosition GetStartPosition(const Mixture& mixture, const MixtureStart& start, size_t index) {
  return start.sources.empty() ? SourcePosition{mixture[index].digest, index}
                               : start.sources.at(index);
}

}  // namespace

SourceRow LocateRow(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                    uint64_t row_index) {
  const uint64_t row_count = row_index - CountRows(start.data_position, sequence_length);
  const std::vector<uint64_t> counts = DivideRows(mixture, row_count);
  const size_t index =
      std::ranges::mismatch(counts, DivideRows(mixture, row_count + 1)).in1 - counts.begin();
  const SourcePosition position = GetStartPosition(mixture, start, index);
  return {index, position.order_key,
          CountRows(position.token_count, sequence_length) + counts[index]};
}

MixtureStart ContinueMixture(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                             int64_t data_position, const Mixture& next) {
  if (next == mixture) return start;
  std::vector<SourcePosition> known = start.sources;
  known.resize(std::max(known.size(), mixture.size()));
  const std::vector<uint64_t> counts =
      DivideRows(mixture, CountRows(data_position, sequence_length) -
                              CountRows(start.data_position, sequence_length));
  for (size_t index = 0; index < mixture.size(); ++index) {
    known[index] = GetStartPosition(mixture, start, index);
    known[index].token_count =
        static_cast<int64_t>(CountRows(known[index].token_count, sequence_length) + counts[index]) *
        sequence_length;
  }
  MixtureStart result{data_position};
  uint64_t unused_key = known.size();
  for (const MixtureSource& source : next) {
    const auto found = std::ranges::find(known, source.digest, &SourcePosition::digest);
    if (found == known.end()) {
      result.sources.push_back({source.digest, unused_key++});
    } else {
      result.sources.push_back(*found);
      known.erase(found);
    }
  }
  result.sources.insert(result.sources.end(), known.begin(), known.end());
  return result;
}

std::string FormatSourcePosition(const SourcePosition& position) {
  return fmt::format("{}:{}:{}", position.digest.ToHex(), position.order_key, position.token_count);
}

SourcePosition ParseSourcePosition(const std::string& text) {
  std::istringstream stream(text);
  std::string digest;
  SourcePosition position;
  std::getline(stream, digest, ':') >> position.order_key;
  stream.ignore() >> position.token_count;
  position.digest = Digest::ParseHex(digest);
  if (FormatSourcePosition(position) != text) {
    throw Error("expected the position of a source, DIGEST:KEY:TOKENS, but found \"{}\"", text);
  }
  return position;
}

}  // namespace farpipe
