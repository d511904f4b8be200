#include "data/prepare.h"

#include <algorithm>
#include <future>
#include <utility>

#include "base/error.h"
#include "base/permissions.h"
#include "base/text_file.h"
#include "data/added_tokens.h"
#include "data/characters.h"
#include "data/chat_renderer.h"
#include "data/corpus_directory.h"
#include "data/corpus_writer.h"
#include "data/delimiter_scanner.h"
#include "data/passage_alignment.h"
#include "data/shard.h"
#include "data/tokenizer.h"
#include "data/tokenizer_edits.h"
#include "data/vocabulary.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxSampleBytes = 16 << 20;
constexpr size_t kMaxSampleTextBytes = 32 << 10;
constexpr size_t kBatchBytesPerThread = 1 << 20;
constexpr size_t kTaskBytes = 16 << 10;
constexpr std::string_view kWhitespace = " \t\n";

// Keeps every stride-th text, and doubles the stride whenever the texts exceed kMaxSampleBytes.
class TextSampler {
 public:
  const std::vector<std::string>& samples() const { return samples_; }

  void OfferPassage(std::string_view text) {
    while (!text.empty()) {
      size_t size = std::min(text.size(), kMaxSampleTextBytes);
      while (size < text.size() && IsUtf8ContinuationByte(text[size])) --size;
      OfferText(text.substr(0, size));
      text.remove_prefix(size);
    }
  }

 private:
  void OfferText(std::string_view text) {
    if (offered_count_++ % stride_ != 0) return;
    size_bytes_ += text.size();
    samples_.emplace_back(text);
    if (size_bytes_ <= kMaxSampleBytes) return;
    std::vector<std::string> previous = std::exchange(samples_, {});
    size_bytes_ = 0;
    stride_ *= 2;
    for (size_t i = 0; i < previous.size(); i += 2) {
      size_bytes_ += previous[i].size();
      samples_.push_back(std::move(previous[i]));
    }
  }

  std::vector<std::string> samples_;
  size_t size_bytes_ = 0;
  size_t offered_count_ = 0;
  size_t stride_ = 1;
};

// Encodes one batch of passages on several threads while the caller reads the next.
class CorpusEncoder {
 public:
  CorpusEncoder(const PrepareOptions& options, const Tokenizer& tokenizer,
                const DocumentTokens& document_tokens, const DocumentDelimiters& delimiters,
                const fs::path& directory)
      : tokenizer_(tokenizer),
        parses_special_tokens_(document_tokens.parses_special_tokens),
        result_{
            .tokenizer = {tokenizer.GetFile().ComputeContentDigest(), tokenizer.GetVocabSize(),
                          document_tokens.end_id,
                          DocumentLayout{document_tokens.start_id, parses_special_tokens_,
                                         delimiters}},
            .start_of_document_id = document_tokens.start_id,
            .separator_id = delimiters.end_id == document_tokens.end_id ? -1 : delimiters.end_id},
        pool_(options.thread_count),
        writer_(directory, result_.tokenizer, options.max_shard_tokens, options.validation_fraction,
                options.reading.format == TextFormat::kChats) {
    if (tokenizer.GetFile().IsJson()) {
      end_token_ = Vocabulary(tokenizer.GetFile()).GetText(document_tokens.end_id);
    }
  }

  void AddPassage(Passage passage) {
    result_.text_bytes += std::ssize(passage.text);
    if (passage.starts_document) ++result_.document_count;
    if (!parses_special_tokens_ && passage.text.find(end_token_) != std::string::npos) {
      result_.unparsed_token = end_token_;
    }
    if (!passage.starts_document) AlignCutWithTokens(tokenizer_, batch_.back(), passage);
    if (batch_bytes_ >= kBatchBytesPerThread * pool_.thread_count()) StartBatch();
    batch_bytes_ += passage.text.size() + sizeof(passage);
    batch_.push_back(std::move(passage));
  }

  PrepareResult FinishShards() {
    StartBatch();
    running_batch_.get();
    result_.has_cut_document = writer_.Finish();
    result_.train_token_count = writer_.train_token_count();
    result_.validation_token_count = writer_.validation_token_count();
    return result_;
  }

 private:
  void StartBatch() {
    if (running_batch_.valid()) running_batch_.get();
    running_batch_ = std::async(std::launch::async,
                                [this, batch = std::exchange(batch_, {})] { WriteBatch(batch); });
    batch_bytes_ = 0;
  }

  void WriteBatch(const std::vector<Passage>& batch) {
    std::vector<std::vector<TokenizerInput>> tasks;
    size_t task_bytes = kTaskBytes;
    for (const Passage& passage : batch) {
      if (task_bytes >= kTaskBytes) {
        tasks.emplace_back();
        task_bytes = 0;
      }
      tasks.back().push_back(
          {passage.text, passage.starts_document, passage.context, passage.answer_ranges});
      task_bytes += passage.text.size();
    }
    std::vector<std::vector<std::vector<int32_t>>> results(tasks.size());
    pool_.ParallelFor(tasks.size(),
                      [&](size_t i) { results[i] = tokenizer_.EncodeBatch(tasks[i]); });
    auto passage = batch.begin();
    for (auto& result : results) {
      for (std::vector<int32_t>& tokens : result) WritePassage(*passage++, tokens);
    }
  }

  void WritePassage(const Passage& passage, std::vector<int32_t>& tokens) {
    const int32_t start_id = result_.start_of_document_id;
    const int32_t end_id = result_.tokenizer.end_of_document_id;
    if (passage.starts_document) writer_.StartDocument(passage.document_hash);
    // A rendered chat template may have both already.
    const bool may_have_tokens = parses_special_tokens_ && !tokens.empty();
    // A template decides itself whether a chat has a start token, as it does for a prompt.
    const bool is_chat = !passage.answer_ranges.empty();
    const bool has_start = is_chat || (may_have_tokens && tokens.front() == start_id);
    const int32_t flag = is_chat ? kPromptFlag : 0;
    if (passage.starts_document) has_end_token_ = false;
    int32_t end_flag = flag;
    // ChatML puts a line feed after the end token.
    if (const size_t last = passage.text.find_last_not_of(kWhitespace);
        may_have_tokens && last != std::string::npos) {
      const bool has_end_text =
          std::string_view{passage.text}.substr(0, last + 1).ends_with(end_token_);
      has_end_token_ = (tokens.back() & ~kPromptFlag) == end_id ||
                       (has_end_text && EndsWithTokenAndWhitespace(tokens, end_id));
      // The library encodes a normalized token after a word as text. It still ends the answer.
      if (has_end_text) end_flag = tokens.back() & kPromptFlag;
    }
    if (passage.starts_document && start_id >= 0 && !has_start)
      writer_.AppendTokens({&start_id, 1});
    if (passage.ends_document && end_id >= 0 && !has_end_token_)
      tokens.push_back(end_id | end_flag);
    if (passage.ends_document && result_.separator_id >= 0)
      tokens.push_back(result_.separator_id | flag);
    if (is_chat) {
      result_.answer_token_count +=
          std::ranges::count_if(tokens, [](int32_t token) { return token < kPromptFlag; });
    }
    writer_.AppendTokens(tokens);
  }

  bool EndsWithTokenAndWhitespace(const std::vector<int32_t>& tokens, int32_t id) {
    const auto last = std::find_if(tokens.rbegin(), tokens.rend(),
                                   [id](int32_t token) { return (token & ~kPromptFlag) == id; });
    if (last == tokens.rend()) return false;
    std::vector<int32_t> suffix(last.base(), tokens.end());
    for (int32_t& token : suffix) token &= ~kPromptFlag;
    if (suffix == whitespace_suffix_) return true;
    if (tokenizer_.Decode(suffix).find_first_not_of(kWhitespace) != std::string::npos) return false;
    whitespace_suffix_ = std::move(suffix);
    return true;
  }

  const Tokenizer& tokenizer_;
  const bool parses_special_tokens_;
  std::string end_token_;                   // empty unless --parse-special-tokens could apply to it
  bool has_end_token_ = false;              // whether the current document ends with it so far
  std::vector<int32_t> whitespace_suffix_;  // the last one, which most documents repeat
  PrepareResult result_;
  ThreadPool pool_;
  CorpusWriter writer_;
  std::vector<Passage> batch_;
  size_t batch_bytes_ = 0;
  std::future<void> running_batch_;  // last, so that destruction waits for it first
};

// Throws Error if the new corpus would replace a file other than the given tokenizer's.
void CheckNothingIsReplaced(const PrepareOptions& options, const Tokenizer* tokenizer) {
  const bool is_json = tokenizer != nullptr && tokenizer->GetFile().IsJson();
  for (const fs::path& path : ListCorpusFiles(options.output_directory)) {
    if (IsHuggingFaceFile(path) && !is_json) continue;
    if (tokenizer != nullptr) {
      const fs::path source = path.filename() == kTokenizerConfigFileName
                                  ? options.tokenizer_path.parent_path() / kTokenizerConfigFileName
                                  : options.tokenizer_path;
      if (std::error_code ignored; fs::equivalent(path, source, ignored)) continue;
    }
    throw Error("{} already exists; choose another --output, or pass --overwrite", path.string());
  }
}

// Whether `directory` holds weights, or the settings of a tokenizer without a corpus.
bool IsCheckpointDirectory(const fs::path& directory) {
  return std::ranges::any_of(
             fs::directory_iterator(directory),
             [](const fs::path& path) { return path.extension() == ".safetensors"; }) ||
         (fs::exists(directory / kTokenizerConfigFileName) &&
          !fs::exists(directory / kDocumentTokensFileName) &&
          !fs::exists(directory / "train_000000.bin"));
}

// Throws Error if a corpus with the tokenizer `file` would remove or change that of a checkpoint.
void CheckCheckpointIsKept(const fs::path& directory, const TokenizerFile& file) {
  if (!IsCheckpointDirectory(directory)) return;
  FileContents contents = {{kSentencePieceFileName, file.IsJson() ? "" : file.content}};
  if (file.IsJson()) {
    contents[kTokenizerJsonFileName] = file.content;
    contents[kTokenizerConfigFileName] = file.config;
  }
  const FileContents existing_files = ReadSourceFiles(directory);
  for (const auto& [name, content] : contents) {
    if (!existing_files.contains(name) || existing_files.at(name) == content) continue;
    throw Error(
        "the corpus would replace {}, which belongs to a checkpoint; choose another --output",
        (directory / name).string());
  }
}

// Returns null if a tokenizer is to be trained.
std::unique_ptr<Tokenizer> LoadGivenTokenizer(const PrepareOptions& options) {
  TokenizerFile file;
  if (!options.tokenizer_path.empty()) file = ReadTokenizerFile(options.tokenizer_path);
  if (!file.IsJson() &&
      (options.reading.format == TextFormat::kChats || !options.added_special_tokens.empty() ||
       !options.chat_template_path.empty())) {
    throw Error(
        "chats, --add-special-token and --chat-template need --tokenizer with a tokenizer.json; "
        "`farpipe export` writes one for a SentencePiece model");
  }
  if (options.parses_special_tokens && !file.IsJson()) {
    throw Error(
        "--parse-special-tokens needs --tokenizer with a tokenizer.json, because SentencePiece "
        "never recognizes a special token in a text");
  }
  if (options.tokenizer_path.empty()) return nullptr;
  // The tokenizer of a corpus keeps its digest, so that further data can be mixed with that corpus.
  if (file.IsJson() && !file.document_tokens) file.content = MergeAddedTokens(file.content, file);
  if (!options.added_special_tokens.empty()) AddSpecialTokens(options.added_special_tokens, file);
  if (!options.chat_template_path.empty())
    SetChatTemplate(ReadTextFile(options.chat_template_path), file);
  CheckLibraryIds(file);
  const DocumentTokens tokens = SelectDocumentTokens(file, options.document_tokens);
  if (file.IsJson() && tokens.end_id < 0) {
    throw Error(
        "{} does not say which token ends a document; pass --end-token, or put a {} with "
        "eos_token beside it",
        file.name, kTokenizerConfigFileName);
  }
  // An earlier corpus's choice says nothing about whether this input can be trusted.
  if (options.parses_special_tokens || options.document_tokens.start_token ||
      options.document_tokens.end_token) {
    file.document_tokens = tokens;
  }
  if (file.document_tokens)
    file.document_tokens->parses_special_tokens = options.parses_special_tokens;
  auto tokenizer = LoadTokenizer(file);
  if (options.vocab_size != 0 && tokenizer->GetVocabSize() > options.vocab_size &&
      !FitsWithoutAddedTokens(file, options.vocab_size)) {
    throw Error("{} has {} tokens, more than --vocab-size ({})", options.tokenizer_path.string(),
                tokenizer->GetVocabSize(), options.vocab_size);
  }
  return tokenizer;
}

// Reads all the files once, and returns how many are empty. Throws Error if they have no text.
int64_t VisitPassages(const std::vector<InputFile>& files, const ReadOptions& options,
                      std::string_view phase, const ProgressCallback& report_progress,
                      const std::function<void(Passage)>& visit) {
  const int64_t total_bytes = SumFileSizes(files);
  bool has_text = false;
  PassageReader reader(options, [&](Passage passage) {
    has_text = true;
    visit(std::move(passage));
    report_progress(phase, reader.input_bytes(), total_bytes);
  });
  for (const InputFile& file : files) reader.ReadFile(file);
  if (!has_text) throw Error("the input has 0 bytes of text");
  return reader.empty_file_count();
}

std::unique_ptr<Tokenizer> TrainOnInput(const std::vector<InputFile>& files,
                                        const PrepareOptions& options,
                                        const ProgressCallback& report_progress) {
  TextSampler sampler;
  TextSampler held_out_sampler;  // for an input whose documents are all held out at first
  VisitPassages(files, options.reading, "checking the input", report_progress,
                [&](const Passage& passage) {
                  if (!IsHeldOut(passage.document_hash, options.validation_fraction)) {
                    sampler.OfferPassage(passage.text);
                  } else if (sampler.samples().empty()) {
                    held_out_sampler.OfferPassage(passage.text);
                  }
                });
  report_progress("training the tokenizer", 0, 0);
  return TrainTokenizer((sampler.samples().empty() ? held_out_sampler : sampler).samples(),
                        options.vocab_size, !options.omits_leading_space);
}

mode_t ComputeDeniedInputModes(const std::vector<InputFile>& files,
                               const fs::path& output_directory) {
  mode_t modes = 0;
  for (const InputFile& file : files) {
    modes |= ComputeDeniedModes(file.path == "-" ? "/dev/stdin" : file.path, output_directory);
  }
  return modes;
}

// Unless the format is given, the first record decides whether the input is chats.
PrepareOptions DetectChats(PrepareOptions options, const std::vector<InputFile>& files) {
  ReadOptions& reading = options.reading;
  if (reading.format == TextFormat::kChats) {
    if (reading.text_field == "text") reading.text_field = "messages";
  } else if (reading.format != TextFormat::kPlainText && !files.empty()) {
    if (std::string field = FindChatField(files.front(), reading.text_field); !field.empty()) {
      reading.format = TextFormat::kChats;
      reading.text_field = std::move(field);
    }
  }
  if (reading.format == TextFormat::kChats) options.parses_special_tokens = true;
  return options;
}

}  // namespace

PrepareResult PrepareCorpus(const PrepareOptions& given_options,
                            const ProgressCallback& report_progress) {
  auto [files, skipped_paths] =
      ListInputFiles(given_options.input_paths, given_options.output_directory);
  const PrepareOptions options = DetectChats(given_options, files);
  const mode_t denied_modes = ComputeDeniedInputModes(files, options.output_directory);
  const ScopedUmask restricted_umask(denied_modes);
  CorpusReplacement replacement(options.output_directory, denied_modes);
  // The tokenizer may be that of the corpus whose interrupted replacement has just been completed.
  std::unique_ptr<Tokenizer> tokenizer = LoadGivenTokenizer(options);
  CheckCheckpointIsKept(options.output_directory,
                        tokenizer ? tokenizer->GetFile() : TokenizerFile());
  if (!options.overwrite) CheckNothingIsReplaced(options, tokenizer.get());
  ReadOptions reading = options.reading;
  if (!tokenizer) {
    CopyPipesToFiles(files, replacement.staging_directory());
    tokenizer = TrainOnInput(files, options, report_progress);
    // The first pass has reported the bad lines.
    if (reading.report_bad_line) reading.report_bad_line = [](const std::string&) {};
  }

  TokenizerFile file = tokenizer->GetFile();
  const DocumentTokens tokens = SelectDocumentTokens(file, options.document_tokens);
  const auto& [start_token, end_token] = options.document_tokens;
  // A SentencePiece model without settings implies its tokens.
  if (file.IsJson() || !file.source_files.empty() || start_token || end_token) {
    file.document_tokens = tokens;
  }
  WriteTokenizerFile(file, replacement.staging_directory());
  std::optional<ChatRenderer> chat_renderer;
  if (reading.format == TextFormat::kChats) reading.chat_renderer = &chat_renderer.emplace(file);
  DelimiterScanner scanner(*tokenizer, tokens);
  if (scanner.NeedsText()) {
    CopyPipesToFiles(files, replacement.staging_directory());
    VisitPassages(files, reading, "checking the input", report_progress,
                  [&](const Passage& passage) { scanner.AddPassage(passage); });
    if (reading.report_bad_line) reading.report_bad_line = [](const std::string&) {};
  }
  CorpusEncoder encoder(options, *tokenizer, tokens, scanner.SelectDelimiters(),
                        replacement.staging_directory());
  const int64_t empty_file_count =
      VisitPassages(files, reading, "encoding", report_progress,
                    [&](Passage passage) { encoder.AddPassage(std::move(passage)); });
  PrepareResult result = encoder.FinishShards();
  result.skipped_paths = std::move(skipped_paths);
  result.empty_file_count = empty_file_count;
  result.is_world_readable_input = (denied_modes & S_IROTH) == 0;
  replacement.CommitCorpus();
  return result;
}

}  // namespace farpipe
