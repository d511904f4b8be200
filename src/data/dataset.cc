#include "data/dataset.h"

#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <string_view>
#include <utility>

#include "base/random.h"
#include "data/corpus_directory.h"
#include "data/mixture_record.h"
#include "data/tokenizer_record.h"

namespace farpipe {
namespace {

constexpr uint64_t kWindowOrderPurpose = 0x64617461;  // "data"
constexpr const char* kIndexDirectoryName = "data_index";

// Returns the image of `index` under the permutation of [0, count) that `key` selects: a Feistel
// network on the enclosing power of four, applied until the result is in range.
uint64_t PermuteIndex(uint64_t index, uint64_t count, const RandomStream& key) {
  constexpr uint64_t kRoundCount = 8;
  const int half_bits = static_cast<int>(std::bit_width(count) + 1) / 2;
  const uint64_t half_mask = (uint64_t{1} << half_bits) - 1;
  do {
    uint64_t left = index >> half_bits;
    uint64_t right = index & half_mask;
    for (uint64_t round = 0; round < kRoundCount; ++round) {
      left = std::exchange(right, left ^ (key.GetBits(right * kRoundCount + round) & half_mask));
    }
    index = (left << half_bits) | right;
  } while (index >= count);
  return index;
}

// Returns the stride nearest above count / golden ratio that is coprime to `count`. Its multiples
// visit all of [0, count), and every prefix of them is close to evenly spaced.
uint64_t ChooseSpreadingStride(uint64_t count) {
  auto stride = static_cast<uint64_t>((__uint128_t{count} * 0x9e3779b97f4a7c15ULL) >> 64);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

// Window w is tokens [w * sequence_length, (w + 1) * sequence_length], both ends included.
uint64_t CountWindows(const TokenStream& stream, const SamplingSettings& settings) {
  return (stream.token_count() - 1) / settings.sequence_length;
}

void AppendWindow(const TokenStream& stream, uint64_t window, const SamplingSettings& settings,
                  std::vector<int32_t>& tokens) {
  const size_t row_size = settings.sequence_length + 1;
  tokens.resize(tokens.size() + row_size);
  stream.ReadTokens(static_cast<int64_t>(window) * settings.sequence_length,
                    std::span(tokens).last(row_size));
}

void CheckTokenCount(int64_t token_count, std::string_view name, const SamplingSettings& settings) {
  if (token_count > settings.sequence_length) return;
  throw Error("{} has {} tokens, but training.sequence_length ({}) needs at least {}", name,
              token_count, settings.sequence_length, settings.sequence_length + 1);
}

// Returns the weights as integers, which are equal for all multiples of `train_weights`.
std::vector<uint64_t> QuantizeWeights(const DataSources& sources) {
  const std::vector<double>& weights = sources.train_weights;
  if (weights.size() != sources.train_patterns.size()) {
    throw Error("data.train_weights has {} entries, but data.train has {}", weights.size(),
                sources.train_patterns.size());
  }
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  if (!(sum > 0)) throw Error("data.train_weights must have an entry above 0");
  std::vector<uint64_t> quantized;
  quantized.reserve(weights.size());
  for (const double weight : weights)
    quantized.push_back(std::llround(std::ldexp(weight / sum, 32)));
  return quantized;
}

void CheckDisjoint(const std::vector<Shard>& train, const std::vector<Shard>& validation) {
  const auto get_key = [](const Shard& shard) {
    return std::pair(shard.file->status().st_dev, shard.file->status().st_ino);
  };
  std::map<std::pair<dev_t, ino_t>, std::string> names;
  for (const Shard& shard : validation) names[get_key(shard)] = shard.file->name();
  for (const Shard& shard : train) {
    if (const auto entry = names.find(get_key(shard)); entry != names.end()) {
      throw Error(
          "data.train and data.validation both match {}{}; validation must be held out from "
          "training",
          shard.file->name(), entry->second == shard.file->name() ? "" : ", as " + entry->second);
    }
  }
}

void CheckDirectories(const DataSources& sources) {
  for (const auto* patterns : {&sources.train_patterns, &sources.validation_patterns}) {
    for (const std::filesystem::path pattern : *patterns) {
      CheckCorpusIsComplete(pattern.parent_path());
    }
  }
}

}  // namespace

Dataset::Dataset(std::vector<Source> sources, TokenStream validation, DataTokenizer tokenizer,
                 const SamplingSettings& settings)
    : sources_(std::move(sources)),
      validation_(std::move(validation)),
      tokenizer_(std::move(tokenizer)),
      settings_(settings) {
  FARPIPE_CHECK(settings.sequence_length > 0 && settings.microbatch_size > 0);
  std::vector<Digest> digests;
  for (const Source& source : sources_) {
    digests.push_back(source.stream.digest());
    if (sources_.size() > 1) digests.push_back({.low = source.weight});
    mixture_.push_back({source.stream.digest(), source.weight});
  }
  digests.push_back(validation_.digest());
  digest_ = ComputeDigest(AsBytes(std::span(digests)));
}

Dataset Dataset::Open(const DataSources& sources, const SamplingSettings& settings,
                      const ProgressCallback& report_progress) {
  CheckDirectories(sources);
  // Every check that needs no tokens comes before the long read.
  std::vector<std::pair<ShardSequence, uint64_t>> weighted_files;
  std::vector<Shard> shards;
  const auto add_source = [&](const std::vector<std::string>& patterns, uint64_t weight,
                              const std::string& name) {
    const ShardSequence& files = weighted_files.emplace_back(patterns, weight).first;
    CheckTokenCount(files.token_count(), name, settings);
    shards.insert(shards.end(), files.shards().begin(), files.shards().end());
  };
  if (!sources.train_weights.empty()) {
    const std::vector<uint64_t> weights = QuantizeWeights(sources);
    for (size_t i = 0; i < weights.size(); ++i) {
      if (weights[i] == 0) continue;
      add_source({sources.train_patterns[i]}, weights[i], fmt::format("data.train[{}]", i));
    }
  } else if (!sources.train_patterns.empty()) {
    add_source(sources.train_patterns, 1, "data.train");
  }
  ShardSequence validation(sources.validation_patterns);
  if (!sources.validation_patterns.empty()) {
    CheckTokenCount(validation.token_count(), "data.validation", settings);
  }
  CheckDisjoint(shards, validation.shards());
  shards.insert(shards.end(), validation.shards().begin(), validation.shards().end());
  DataTokenizer tokenizer = IdentifyTokenizer(shards, settings.vocab_size);
  ResolveRunTokenizer(sources.record_directory, sources.checkpoint_directory, tokenizer);

  const auto open_stream = [&](ShardSequence& files) {
    const std::filesystem::path& directory = sources.record_directory;
    return TokenStream(std::move(files), settings.vocab_size,
                       directory.empty() ? directory : directory / kIndexDirectoryName,
                       report_progress);
  };
  std::vector<Source> train;
  train.reserve(weighted_files.size());
  for (auto& [files, weight] : weighted_files) train.push_back({open_stream(files), weight});
  return {std::move(train), open_stream(validation), std::move(tokenizer), settings};
}

Dataset Dataset::CreateFromTokens(std::vector<int32_t> train_tokens,
                                  std::vector<int32_t> validation_tokens,
                                  const SamplingSettings& settings) {
  CheckTokenCount(std::ssize(train_tokens), "data.train", settings);
  CheckTokenCount(std::ssize(validation_tokens), "data.validation", settings);
  return {{{TokenStream(std::move(train_tokens))}},
          TokenStream(std::move(validation_tokens)),
          {},
          settings};
}

int64_t Dataset::train_token_count() const {
  int64_t count = 0;
  for (const Source& source : sources_) count += source.stream.token_count();
  return count;
}

void Dataset::SaveRecord(const std::filesystem::path& directory) const {
  RecordTokenizer(tokenizer_, directory);
  WriteMixtureRecord(directory, digest_, mixture_);
  const std::filesystem::path index_directory = directory / kIndexDirectoryName;
  std::filesystem::create_directory(index_directory);
  std::set<std::filesystem::path> paths = {validation_.SaveIndex(index_directory)};
  for (const Source& source : sources_) paths.insert(source.stream.SaveIndex(index_directory));
  for (const auto& entry : std::filesystem::directory_iterator(index_directory)) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() == ".blocks" && !paths.contains(path)) std::filesystem::remove(path);
  }
}

std::vector<int32_t> Dataset::ReadTrainingSequences(uint64_t first_sequence_index,
                                                    int count) const {
  FARPIPE_CHECK(!sources_.empty());
  std::vector<int32_t> tokens;
  for (int i = 0; i < count; ++i) {
    const SourceRow row = LocateRow(mixture_, settings_.mixture_start, settings_.sequence_length,
                                    first_sequence_index + i);
    const TokenStream& stream = sources_[row.source_index].stream;
    const uint64_t window_count = CountWindows(stream, settings_);
    const RandomStream key = {settings_.seed, kWindowOrderPurpose + (row.order_key << 32),
                              row.row_index / window_count};
    AppendWindow(stream, PermuteIndex(row.row_index % window_count, window_count, key), settings_,
                 tokens);
  }
  return tokens;
}

std::vector<int32_t> Dataset::ReadValidationMicrobatch(Microbatch microbatch) const {
  FARPIPE_CHECK(microbatch.value() >= 0 && validation_.token_count() > 0);
  const uint64_t window_count = CountWindows(validation_, settings_);
  const uint64_t stride = ChooseSpreadingStride(window_count);
  std::vector<int32_t> tokens;
  for (int i = 0; i < settings_.microbatch_size; ++i) {
    const uint64_t row = static_cast<uint64_t>(microbatch.value()) * settings_.microbatch_size + i;
    AppendWindow(validation_, static_cast<uint64_t>(__uint128_t{row} * stride % window_count),
                 settings_, tokens);
  }
  return tokens;
}

}  // namespace farpipe
