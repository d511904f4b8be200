#include "data/tokenizer_merge.h"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/command_line.h"
#include "base/error.h"
#include "data/added_tokens.h"
#include "data/document_tokens.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

constexpr const char* kTemplateKey = "chat_template";

bool IsTemplateFile(const std::string& name) {
  return name.ends_with(".jinja") || name == "chat_template.json";
}

bool IsModelSettingsFile(const FileContents::value_type& file) {
  return file.first == kModelConfigFileName || file.first == kGenerationConfigFileName;
}

// Returns `files` with the model's settings of `base`, and with its chat template if they lack one.
FileContents OverlaySettings(FileContents files, const FileContents& base) {
  for (const char* name : {kModelConfigFileName, kGenerationConfigFileName}) {
    files.erase(name);
    if (base.contains(name)) files[name] = base.at(name);
  }
  if (!ReadChatTemplates({.source_files = files}).empty() ||
      ReadChatTemplates({.source_files = base}).empty()) {
    return files;
  }
  for (const auto& [name, content] : base) {
    if (IsTemplateFile(name)) files[name] = content;
  }
  if (const Json base_config = ParseTokenizerConfig({.source_files = base});
      base_config.contains(kTemplateKey)) {
    Json config = ParseTokenizerConfig({.source_files = files});
    config[kTemplateKey] = base_config[kTemplateKey];
    files[kTokenizerConfigFileName] = config.dump(2) + "\n";
  }
  return files;
}

// Returns the source files for a run whose vocabulary and chat template are those of `data`.
FileContents SelectDataSettings(const TokenizerFile& data, FileContents base) {
  if (HasTokenizerSources(data.source_files)) {
    return base.empty() ? data.source_files : OverlaySettings(data.source_files, base);
  }
  if (!HasTokenizerSettings(base)) {
    std::erase_if(base, std::not_fn(IsModelSettingsFile));
    return base.empty() ? data.source_files : base;
  }
  if (data.IsJson()) base[kTokenizerJsonFileName] = data.content;
  return base;
}

}  // namespace

bool HasTokenizerSources(const FileContents& files) {
  return !std::ranges::all_of(files, IsModelSettingsFile);
}

std::string ReadChatTemplates(const TokenizerFile& file) try {
  std::string templates;
  for (const auto& [name, content] : file.source_files) {
    if (IsTemplateFile(name)) templates += content;
  }
  const Json value = ParseTokenizerConfig(file).value(kTemplateKey, Json());
  if (!templates.empty() || value.is_null()) return templates;
  return value.is_string() ? value.get<std::string>() : value.dump();
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}",
              file.name.empty() ? "the tokenizer" : file.name, error.what());
}

void CheckSameStartToken(const TokenizerFile& left, const TokenizerFile& right) {
  if (!left.document_tokens || !right.document_tokens) return;
  const int32_t left_id = left.document_tokens->start_id;
  const int32_t right_id = right.document_tokens->start_id;
  if (left_id == right_id) return;
  throw Error(
      "documents start with token {} for {}, but with {} for {} (-1 is none); prepare all the data "
      "of a run with the same --start-token",
      left_id, left.name, right_id, right.name);
}

void CheckSameChatTemplate(const TokenizerFile& left, const TokenizerFile& right) {
  if (left.ParsesSpecialTokens() != right.ParsesSpecialTokens()) return;
  const std::string left_templates = ReadChatTemplates(left);
  const std::string right_templates = ReadChatTemplates(right);
  if (left_templates.empty() || right_templates.empty() || left_templates == right_templates)
    return;
  throw Error(
      "{} and {} have different chat templates; prepare all the data of a run with the same "
      "--tokenizer",
      left.name, right.name);
}

void CheckVocabulariesAgree(const TokenizerFile& data, const TokenizerFile& checkpoint) {
  const Vocabulary data_vocabulary(data);
  const Vocabulary checkpoint_vocabulary(checkpoint);
  const DocumentTokens tokens = data.document_tokens.value_or(DocumentTokens());
  const auto refuse_token = [&](const Vocabulary& owner, int32_t id) {
    throw Error(
        "data.train belongs to the tokenizer {}, but data.initial_weights to one with another "
        "vocabulary: only one has \"{}\" as token {}; prepare the data with {}",
        data.name, owner.GetText(id), id, FormatShellCommand({"--tokenizer", checkpoint.name}));
  };
  // Instruction tuning adds and renames special tokens, which plain text never contains.
  const auto is_unused = [&](const Vocabulary& owner, const Vocabulary& other, int32_t id) {
    return !tokens.parses_special_tokens && owner.IsSpecial(id) &&
           other.FindId(owner.GetText(id)) < 0;
  };
  const std::vector<int32_t> checkpoint_ids = checkpoint_vocabulary.ListMissingIds(data_vocabulary);
  for (const int32_t id : checkpoint_ids) {
    if (!is_unused(checkpoint_vocabulary, data_vocabulary, id))
      refuse_token(checkpoint_vocabulary, id);
  }
  for (const int32_t id : data_vocabulary.ListMissingIds(checkpoint_vocabulary)) {
    if (checkpoint_ids.empty() && data_vocabulary.IsAdded(id)) continue;
    const bool is_lost_marker =
        (id == tokens.start_id || id == tokens.end_id) && !checkpoint_vocabulary.IsSpecial(id);
    if (is_lost_marker || !is_unused(data_vocabulary, checkpoint_vocabulary, id)) {
      refuse_token(data_vocabulary, id);
    }
  }
}

void MergeCorpusSettings(const TokenizerFile& corpus, TokenizerFile& run) {
  const bool adds_template = ReadChatTemplates(run).empty() && !ReadChatTemplates(corpus).empty();
  if (corpus.ParsesSpecialTokens() || !HasTokenizerSources(run.source_files)) {
    run.source_files = SelectDataSettings(corpus, run.source_files);
  } else if (adds_template) {
    run.source_files =
        OverlaySettings(OverlaySettings(run.source_files, corpus.source_files), run.source_files);
  }
  if (run.IsJson() && (run.config.empty() || adds_template)) run.config = corpus.config;
  // Up to release 0.3.0, the content lacks the added tokens of the run's own settings.
  if (const auto source = run.source_files.find(kTokenizerJsonFileName);
      source != run.source_files.end() && source->second == run.content && corpus.IsJson() &&
      corpus.content != run.content && corpus.content == MergeAddedTokens(run.content, run)) {
    run.content = corpus.content;
  }
  if (!corpus.document_tokens) return;
  DocumentTokens tokens = *corpus.document_tokens;
  if (run.document_tokens) {
    DocumentTokens other = *run.document_tokens;
    if (other.parses_special_tokens && !tokens.parses_special_tokens) std::swap(tokens, other);
    tokens.other_end_ids.merge(other.other_end_ids);
    if (other.end_id >= 0) tokens.other_end_ids.insert(other.end_id);
    tokens.other_end_ids.erase(tokens.end_id);
  }
  run.document_tokens = tokens;
}

void MergeCheckpointSettings(const FileContents& files,
                             const std::optional<TokenizerFile>& checkpoint, TokenizerFile& data) {
  // Plain text that was prepared for another model says nothing about this one's settings.
  bool prefers_data =
      data.ParsesSpecialTokens() || !HasTokenizerSettings(files) ||
      (!data.source_files.empty() && !data.source_files.contains(kModelConfigFileName));
  if (checkpoint && checkpoint->content != data.content && HasTokenizerSettings(files)) {
    const Vocabulary data_vocabulary(data);
    const Vocabulary checkpoint_vocabulary(*checkpoint);
    prefers_data = checkpoint_vocabulary.ListMissingIds(data_vocabulary).empty() &&
                   (prefers_data || !data_vocabulary.ListMissingIds(checkpoint_vocabulary).empty());
  }
  data.source_files = prefers_data ? SelectDataSettings(data, files) : files;
  if (!data.source_files.empty()) data.source_files = OverlaySettings(data.source_files, files);
}

void AddCheckpointFiles(const FileContents& files, std::optional<TokenizerFile>& file) {
  if (file) {
    MergeCheckpointSettings(files, std::nullopt, *file);
  } else if (!files.empty()) {
    file = {.source_files = files};
  }
}

FileContents TakeCheckpointFiles(std::optional<TokenizerFile>& file) {
  if (!file || !file->content.empty()) return {};
  return std::exchange(file, std::nullopt)->source_files;
}

}  // namespace farpipe
