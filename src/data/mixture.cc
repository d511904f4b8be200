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

// Continues the largest of the `known` sources that the source `digest` has grown from.
std::vector<SourceExtension> ListExtensions(Digest digest, const std::vector<SourcePosition>& known,
                                            const Mixture& next,
                                            std::span<const SourceGrowth> growths) {
  std::vector<SourceExtension> extensions;
  for (const SourceGrowth& growth : growths) {
    const auto earlier = std::ranges::find(known, growth.earlier_digest, &SourcePosition::digest);
    if (growth.digest != digest || earlier == known.end() ||
        std::ranges::count(next, growth.earlier_digest, &MixtureSource::digest) > 0 ||
        (!extensions.empty() && extensions.back().size_tokens >= growth.earlier_size_tokens)) {
      continue;
    }
    extensions = earlier->extensions;
    extensions.push_back({earlier->order_key, earlier->token_count, growth.earlier_size_tokens,
                          growth.added_ranges});
  }
  return extensions;
}

}  // namespace

SourceRow LocateRow(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                    uint64_t row_index) {
  const uint64_t row_count = row_index - CountRows(start.data_position, sequence_length);
  const std::vector<uint64_t> counts = DivideRows(mixture, row_count);
  const size_t index =
      std::ranges::mismatch(counts, DivideRows(mixture, row_count + 1)).in1 - counts.begin();
  if (start.sources.empty()) return {index, index, counts[index]};
  const SourcePosition& position = start.sources.at(index);
  return {index, position.order_key,
          CountRows(position.token_count, sequence_length) + counts[index], position.extensions};
}

MixtureStart ContinueMixture(const Mixture& mixture, const MixtureStart& start, int sequence_length,
                             int64_t data_position, const Mixture& next,
                             std::span<const SourceGrowth> growths) {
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
      result.sources.push_back(
          {source.digest, unused_key++, 0, ListExtensions(source.digest, known, next, growths)});
    } else {
      result.sources.push_back(*found);
      known.erase(found);
    }
  }
  result.sources.insert(result.sources.end(), known.begin(), known.end());
  return result;
}

std::string FormatSourcePosition(const SourcePosition& position) {
  std::string text =
      fmt::format("{}:{}:{}", position.digest.ToHex(), position.order_key, position.token_count);
  for (const SourceExtension& extension : position.extensions) {
    text +=
        fmt::format("/{}:{}:{}", extension.order_key, extension.token_count, extension.size_tokens);
    for (const TokenRange& range : extension.added_ranges) {
      text += fmt::format(",{}:{}", range.start, range.token_count);
    }
  }
  return text;
}

SourcePosition ParseSourcePosition(const std::string& text) {
  std::istringstream stream(text);
  std::string digest;
  SourcePosition position;
  std::getline(stream, digest, ':') >> position.order_key;
  stream.ignore() >> position.token_count;
  while (stream.peek() == '/') {
    SourceExtension& extension = position.extensions.emplace_back();
    stream.ignore() >> extension.order_key;
    stream.ignore() >> extension.token_count;
    stream.ignore() >> extension.size_tokens;
    while (stream.peek() == ',') {
      TokenRange& range = extension.added_ranges.emplace_back();
      stream.ignore() >> range.start;
      stream.ignore() >> range.token_count;
    }
  }
  position.digest = Digest::ParseHex(digest);
  if (FormatSourcePosition(position) != text) {
    throw Error("expected the position of a source, DIGEST:KEY:TOKENS, but found \"{}\"", text);
  }
  return position;
}

}  // namespace farpipe
