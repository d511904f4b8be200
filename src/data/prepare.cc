#include "data/prepare.h"

#include <fnmatch.h>

#include <future>
#include <utility>

#include "base/error.h"
#include "base/text_file.h"
#include "data/corpus_writer.h"
#include "data/passage_reader.h"
#include "data/tokenizer.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxSampleBytes = 16 << 20;
constexpr size_t kBatchBytesPerThread = 1 << 20;
constexpr const char* kTokenizerFileName = "tokenizer.model";

// Keeps every stride-th text, and doubles the stride whenever the texts exceed kMaxSampleBytes.
class TextSampler {
 public:
  const std::vector<std::string>& samples() const { return samples_; }

  void OfferText(std::string text) {
    if (offered_count_++ % stride_ != 0) return;
    size_bytes_ += text.size();
    samples_.push_back(std::move(text));
    if (size_bytes_ <= kMaxSampleBytes) return;
    std::vector<std::string> previous = std::exchange(samples_, {});
    size_bytes_ = 0;
    stride_ *= 2;
    for (size_t i = 0; i < previous.size(); i += 2) {
      size_bytes_ += previous[i].size();
      samples_.push_back(std::move(previous[i]));
    }
  }

 private:
  std::vector<std::string> samples_;
  size_t size_bytes_ = 0;
  size_t offered_count_ = 0;
  size_t stride_ = 1;
};

// Encodes one batch of passages on several threads while the caller reads the next.
class CorpusEncoder {
 public:
  CorpusEncoder(const PrepareOptions& options, const Tokenizer& tokenizer,
                const fs::path& directory)
      : tokenizer_(tokenizer),
        pool_(options.thread_count),
        writer_(directory, tokenizer.GetVocabSize(), options.max_shard_tokens,
                options.validation_fraction) {}

  void AddPassage(Passage passage) {
    text_bytes_ += std::ssize(passage.text);
    batch_bytes_ += passage.text.size() + sizeof(passage);
    batch_.push_back(std::move(passage));
    if (batch_bytes_ >= kBatchBytesPerThread * pool_.thread_count()) StartBatch();
  }

  PrepareResult FinishShards() {
    StartBatch();
    running_batch_.get();
    const bool has_cut_document = writer_.Finish();
    return {tokenizer_.GetVocabSize(), text_bytes_, writer_.train_token_count(),
            writer_.validation_token_count(), has_cut_document};
  }

 private:
  void StartBatch() {
    if (running_batch_.valid()) running_batch_.get();
    running_batch_ = std::async(std::launch::async,
                                [this, batch = std::exchange(batch_, {})] { WriteBatch(batch); });
    batch_bytes_ = 0;
  }

  void WriteBatch(const std::vector<Passage>& batch) {
    std::vector<std::vector<int32_t>> tokens(batch.size());
    pool_.ParallelFor(batch.size(), [&](size_t i) { tokens[i] = EncodePassage(batch[i]); });
    for (size_t i = 0; i < batch.size(); ++i) {
      if (batch[i].starts_document) writer_.StartDocument(batch[i].document_hash);
      writer_.AppendTokens(tokens[i]);
    }
  }

  std::vector<int32_t> EncodePassage(const Passage& passage) const {
    std::vector<int32_t> tokens = passage.starts_document
                                      ? tokenizer_.Encode(passage.text)
                                      : tokenizer_.EncodeContinuation(passage.text);
    const int32_t end_of_document = tokenizer_.GetEndOfDocumentId();
    if (passage.ends_document && end_of_document >= 0) tokens.push_back(end_of_document);
    return tokens;
  }

  const Tokenizer& tokenizer_;
  ThreadPool pool_;
  CorpusWriter writer_;
  int64_t text_bytes_ = 0;
  std::vector<Passage> batch_;
  size_t batch_bytes_ = 0;
  std::future<void> running_batch_;  // last, so that destruction waits for it first
};

// A directory for incomplete output, which is removed at the end of the scope.
class StagingDirectory {
 public:
  explicit StagingDirectory(fs::path path) : path_(std::move(path)) {
    fs::remove_all(path_);
    fs::create_directories(path_);
  }
  StagingDirectory(const StagingDirectory&) = delete;
  StagingDirectory& operator=(const StagingDirectory&) = delete;
  ~StagingDirectory() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  const fs::path& path() const { return path_; }

 private:
  fs::path path_;
};

std::vector<fs::path> ListCorpusFiles(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (!fs::exists(directory)) return paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    for (const char* pattern : {kTokenizerFileName, "train_*.bin", "val_*.bin"}) {
      if (fnmatch(pattern, entry.path().filename().c_str(), 0) == 0) paths.push_back(entry);
    }
  }
  return paths;
}

void CheckOutputDirectory(const PrepareOptions& options) {
  if (options.overwrite) return;
  for (const fs::path& path : ListCorpusFiles(options.output_directory)) {
    if (!options.tokenizer_path.empty() && fs::equivalent(path, options.tokenizer_path)) continue;
    throw Error("{} already exists; choose another --output, or pass --overwrite", path.string());
  }
}

std::unique_ptr<Tokenizer> LoadExistingTokenizer(const PrepareOptions& options) {
  auto tokenizer = LoadTokenizer(options.tokenizer_path);
  if (options.vocab_size != 0 && tokenizer->GetVocabSize() > options.vocab_size) {
    throw Error("{} has {} tokens, more than --vocab-size ({})", options.tokenizer_path.string(),
                tokenizer->GetVocabSize(), options.vocab_size);
  }
  return tokenizer;
}

// Checks the whole input, offers the training text to `sampler`, and returns the size of the text.
int64_t ScanInput(const PrepareOptions& options, TextSampler& sampler,
                  const ProgressCallback& report_progress) {
  int64_t total_bytes = 0;
  TextSampler held_out_sampler;  // for an input whose documents are all held out at first
  VisitPassages(options.input_paths, options.text_field, [&](Passage passage) {
    total_bytes += std::ssize(passage.text);
    if (!IsHeldOut(passage.document_hash, options.validation_fraction)) {
      sampler.OfferText(std::move(passage.text));
    } else if (sampler.samples().empty()) {
      held_out_sampler.OfferText(std::move(passage.text));
    }
    report_progress("checking the input", total_bytes, 0);
  });
  if (total_bytes == 0) throw Error("the input has 0 bytes of text");
  if (sampler.samples().empty()) sampler = std::move(held_out_sampler);
  return total_bytes;
}

}  // namespace

PrepareResult PrepareCorpus(const PrepareOptions& options,
                            const ProgressCallback& report_progress) {
  std::unique_ptr<Tokenizer> tokenizer;
  if (!options.tokenizer_path.empty()) tokenizer = LoadExistingTokenizer(options);
  CheckOutputDirectory(options);
  TextSampler sampler;
  const int64_t total_bytes = ScanInput(options, sampler, report_progress);
  if (!tokenizer) {
    report_progress("training the tokenizer", 0, 0);
    tokenizer = TrainTokenizer(sampler.samples(), options.vocab_size);
  }

  const StagingDirectory staging(options.output_directory / ".prepare-incomplete");
  WriteTextFile(staging.path() / kTokenizerFileName, tokenizer->SerializeModel());
  CorpusEncoder encoder(options, *tokenizer, staging.path());
  int64_t processed_bytes = 0;
  VisitPassages(options.input_paths, options.text_field, [&](Passage passage) {
    processed_bytes += std::ssize(passage.text);
    encoder.AddPassage(std::move(passage));
    report_progress("encoding", processed_bytes, total_bytes);
  });
  const PrepareResult result = encoder.FinishShards();

  for (const fs::path& path : ListCorpusFiles(options.output_directory)) fs::remove(path);
  for (const fs::path& path : ListCorpusFiles(staging.path())) {
    fs::rename(path, options.output_directory / path.filename());
  }
  return result;
}

}  // namespace farpipe
