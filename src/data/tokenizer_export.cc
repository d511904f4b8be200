#include "data/tokenizer_export.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>
#include <unordered_set>

#include "base/error.h"
#include "base/text_file.h"
#include "data/added_token_lists.h"
#include "data/added_tokens.h"
#include "data/document_tokens.h"
#include "data/sentencepiece_model.h"
#include "data/tokenization_source.h"
#include "data/tokenizer_merge.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;
using Piece = SentencePieceModel::Piece;
using enum SentencePieceModel::PieceType;

constexpr const char* kPrefixSpaceKey = "add_prefix_space";

std::string EncodeBase64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), AsBytes(bytes).data(),
                  static_cast<int>(bytes.size()));
  return text;
}

Json CreateReplacement(std::string_view pattern, std::string_view content) {
  return {{"type", "Replace"}, {"pattern", {{"Regex", pattern}}}, {"content", content}};
}

Json CreateNormalizer(const SentencePieceModel& model) {
  Json steps = Json::array();
  if (!model.character_map.empty()) {
    steps.push_back(
        {{"type", "Precompiled"}, {"precompiled_charsmap", EncodeBase64(model.character_map)}});
  }
  if (model.adds_dummy_prefix) steps.push_back({{"type", "Prepend"}, {"prepend", " "}});
  if (model.removes_extra_whitespace) {
    steps.push_back(CreateReplacement(" {2,}", " "));
    steps.push_back(CreateReplacement(
        fmt::format(R"({}[ {}]+\z)", model.adds_dummy_prefix ? "" : R"(\A |)", kSpaceSymbol), ""));
  }
  if (!model.IsLossless()) steps.push_back(CreateReplacement(" ", kSpaceSymbol));
  return {{"type", "Sequence"}, {"normalizers", steps}};
}

Json CreateDecoder(const SentencePieceModel& model) {
  Json steps = Json::array();
  if (!model.IsLossless()) steps.push_back(CreateReplacement(kSpaceSymbol, " "));
  steps.push_back({{"type", "ByteFallback"}});
  steps.push_back({{"type", "Fuse"}});
  if (model.adds_dummy_prefix) {
    steps.push_back({{"type", "Strip"}, {"content", " "}, {"start", 1}, {"stop", 0}});
  }
  return {{"type", "Sequence"}, {"decoders", steps}};
}

// Isolates the user-defined symbols, longest first. Null if there are none.
Json CreatePreTokenizer(const SentencePieceModel& model) {
  std::vector<std::string> symbols;
  for (const Piece& piece : model.pieces) {
    if (piece.type == kUserDefined) symbols.push_back(piece.text);
  }
  if (symbols.empty()) return nullptr;
  std::sort(symbols.rbegin(), symbols.rend());
  const std::regex metacharacter(R"([\\^$.|?*+()\[\]{}])");
  for (std::string& symbol : symbols) symbol = std::regex_replace(symbol, metacharacter, R"(\$&)");
  return {{"type", "Split"},
          {"pattern", {{"Regex", fmt::to_string(fmt::join(symbols, "|"))}}},
          {"behavior", "Isolated"},
          {"invert", false}};
}

// SentencePiece merges the two adjacent tokens that form the piece with the highest score.
Json ListMerges(std::vector<Piece> pieces) {
  std::erase_if(pieces, [](const Piece& piece) { return piece.type != kNormal; });
  std::stable_sort(pieces.begin(), pieces.end(),
                   [](const Piece& left, const Piece& right) { return left.score > right.score; });
  std::unordered_set<std::string_view> texts;
  for (const Piece& piece : pieces) texts.insert(piece.text);
  Json merges = Json::array();
  for (const Piece& piece : pieces) {
    const std::string_view text = piece.text;
    for (size_t size = text.size() - 1; size > 0; --size) {
      if (texts.contains(text.substr(0, size)) && texts.contains(text.substr(size))) {
        merges.push_back(Json::array({text.substr(0, size), text.substr(size)}));
      }
    }
  }
  return merges;
}

Json CreateModel(const SentencePieceModel& model) {
  const auto unknown = std::find_if(model.pieces.begin(), model.pieces.end(),
                                    [](const Piece& piece) { return piece.type == kUnknown; });
  const auto has_type = [&](SentencePieceModel::PieceType type) {
    return std::any_of(model.pieces.begin(), model.pieces.end(),
                       [&](const Piece& piece) { return piece.type == type; });
  };
  Json vocabulary;
  if (model.algorithm == SentencePieceModel::Algorithm::kUnigram) {
    // The library matches every piece in the text, also those that SentencePiece does not.
    constexpr double kUnmatchedScore = -1e4;
    for (const Piece& piece : model.pieces) {
      const bool is_matched = piece.type == kNormal || piece.type == kUserDefined;
      vocabulary.push_back(Json::array({piece.text, is_matched ? piece.score : kUnmatchedScore}));
    }
    return {{"type", "Unigram"},
            {"vocab", vocabulary},
            {"unk_id", unknown - model.pieces.begin()},
            {"byte_fallback", model.has_byte_fallback}};
  }
  for (size_t id = 0; id < model.pieces.size(); ++id) vocabulary[model.pieces[id].text] = id;
  return {{"type", "BPE"},
          {"vocab", vocabulary},
          {"merges", ListMerges(model.pieces)},
          {"unk_token", unknown->text},
          {"fuse_unk", true},
          {"byte_fallback", model.has_byte_fallback},
          {"ignore_merges", has_type(kUserDefined)}};
}

// Returns null for a model that the format cannot express.
Json ConvertToJson(SentencePieceModel model) {
  if (model.algorithm == SentencePieceModel::Algorithm::kWord || model.treats_space_as_suffix ||
      !model.escapes_whitespace) {
    return nullptr;
  }
  Json special_tokens = Json::array();
  for (size_t id = 0; id < model.pieces.size(); ++id) {
    Piece& piece = model.pieces[id];
    // With spaces in the pieces, a U+2581 in the text becomes bytes, as in training.
    if (model.IsLossless()) piece.text = RestoreSpaces(piece.text);
    if (piece.type != kControl && piece.type != kUnknown) continue;
    special_tokens.push_back({{"id", id},
                              {"content", piece.text},
                              {"special", true},
                              {"normalized", false},
                              {"single_word", false},
                              {"lstrip", false},
                              {"rstrip", false}});
  }
  return {{"version", "1.0"},
          {"added_tokens", special_tokens},
          {"normalizer", CreateNormalizer(model)},
          {"pre_tokenizer", CreatePreTokenizer(model)},
          {"model", CreateModel(model)},
          {"decoder", CreateDecoder(model)}};
}

// Whether a pre-tokenizer adds the dummy prefix only to the first segment of a text.
bool PrefixesOnlyFirstSegment(const Json& pre_tokenizer) {
  return pre_tokenizer.is_object() &&
         (pre_tokenizer.value("prepend_scheme", Json()) == "first" ||
          std::ranges::any_of(pre_tokenizer.value("pretokenizers", Json::array()),
                              PrefixesOnlyFirstSegment));
}

// Whether a normalizer or a pre-tokenizer puts a space before a text.
bool AddsPrefixSpace(const Json& step) {
  if (!step.is_object()) return false;
  const Json type = step.value("type", Json());
  if (type == "Sequence") {
    return std::ranges::any_of(step.value("normalizers", step.value("pretokenizers", Json())),
                               AddsPrefixSpace);
  }
  return (type == "Prepend" || type == "Metaspace" || type == "ByteLevel") &&
         step.value("add_prefix_space", type != "ByteLevel") &&
         step.value("prepend_scheme", Json()) != "never";
}

// Replaces the Prepend normalizer of `rules`, which also applies after each special token.
void RestrictPrefixToFirstSegment(const SentencePieceModel& model, Json& rules) {
  std::erase_if(rules["normalizer"]["normalizers"].get_ref<Json::array_t&>(),
                [](const Json& step) { return step.at("type") == "Prepend"; });
  Json steps = Json::array();
  steps.push_back({{"type", "Metaspace"},
                   {"replacement", model.IsLossless() ? " " : kSpaceSymbol},
                   {"prepend_scheme", "first"},
                   {"split", false}});
  if (!rules["pre_tokenizer"].is_null()) steps.push_back(rules["pre_tokenizer"]);
  rules["pre_tokenizer"] = {{"type", "Sequence"}, {"pretokenizers", steps}};
}

Json CreatePostProcessor(const std::string& token, int32_t token_id) {
  const Json start = {{"SpecialToken", {{"id", token}, {"type_id", 0}}}};
  const auto create_sequence = [](const char* id) -> Json {
    return {{"Sequence", {{"id", id}, {"type_id", 0}}}};
  };
  return {{"type", "TemplateProcessing"},
          {"single", {start, create_sequence("A")}},
          {"pair", {start, create_sequence("A"), start, create_sequence("B")}},
          {"special_tokens", {{token, {{"id", token}, {"ids", {token_id}}, {"tokens", {token}}}}}}};
}

// Whether a post-processor puts more than a start token around a text.
bool AddsFurtherTokens(const Json& processor) {
  if (!processor.is_object()) return false;
  const Json parts = processor.value("single", Json::array());
  return processor.contains("sep") || parts.size() > 2 ||
         (!parts.empty() && parts.back().contains("SpecialToken")) ||
         std::ranges::any_of(processor.value("processors", Json::array()), AddsFurtherTokens);
}

// Whether Qwen2Tokenizer, which takes only the vocabulary and the merges, has these rules.
bool HasQwenRules(const Json& rules) {
  constexpr std::string_view kPattern =
      R"((?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|)"
      R"(\s*[\r\n]+|\s+(?!\S)|\s+)";
  const auto has_value = [&](const char* path, const Json& value) {
    const Json::json_pointer pointer(path);
    return rules.contains(pointer) && rules[pointer] == value;
  };
  return has_value("/normalizer/type", "NFC") &&
         has_value("/pre_tokenizer/pretokenizers/0/pattern/Regex", kPattern) &&
         has_value("/pre_tokenizer/pretokenizers/1/add_prefix_space", false);
}

Json ReadModelTokenIds(const TokenizerFile& file) {
  Json token_ids = Json::object();
  const Json model_config = ParseSourceFile(file, kModelConfigFileName);
  for (const auto& entry : model_config.items()) {
    if (entry.key().ends_with("_token_id")) token_ids[entry.key()] = entry.value();
  }
  return token_ids;
}

// Edits a tokenizer's source files, or creates them, to match the run's documents.
class TokenizerExporter {
 public:
  TokenizerExporter(const TokenizerFile& file, const TokenizerExportOptions& options)
      : file_(file),
        options_(options),
        has_settings_(HasTokenizerSettings(file.source_files)),
        chat_templates_(ReadChatTemplates(file)),
        tokens_(SelectDocumentTokens(file)),
        generation_(SelectGenerationTokens(file, options.use)),
        files_(file.source_files),
        config_(ParseTokenizerConfig(file)) {
    if (file_.IsJson()) {
      AdoptJsonRules();
    } else {
      ConvertSentencePieceRules();
    }
    SetDocumentTokens();
    SetSpecialTokenParsing();
  }

  std::optional<std::string> FindRulesForPrompt(std::string_view prompt) const {
    if (rules_.is_null() || config_.value("split_special_tokens", Json()) == true) {
      return std::nullopt;
    }
    std::string content = MergeAddedTokens(rules_.dump(), file_);
    for (const Json& token : Json::parse(content).value("added_tokens", Json())) {
      if (token.value("special", true) &&
          prompt.find(token.at("content").get<std::string>()) != std::string_view::npos) {
        return content;
      }
    }
    return std::nullopt;
  }

  ExportedTokenizer CreateFiles() {
    SetTokenizerClass();
    SetPrefixSpace();
    if (!rules_.is_null()) UpdateFile(kTokenizerJsonFileName, rules_, -1);
    UpdateFile(kTokenizerConfigFileName, config_);

    Json token_ids = Json::object();
    if (options_.use.continues_checkpoint) {
      token_ids = ReadModelTokenIds(file_);
    } else {
      files_.erase(kGenerationConfigFileName);
    }
    std::set<int32_t> stop_ids = generation_.stop_ids;
    if (files_.contains(kGenerationConfigFileName)) {
      UpdateFile(kGenerationConfigFileName,
                 AddTokenIds(ParseSourceFile(file_, kGenerationConfigFileName), stop_ids));
      stop_ids = {tokens_.end_id};  // That file takes precedence over config.json.
    }
    files_.erase(kModelConfigFileName);
    if (file_.IsJson()) RenumberListedTokens(files_);
    return {files_, AddTokenIds(token_ids, stop_ids), NeedsLlamaCppOverride()};
  }

 private:
  // A file whose value is unchanged keeps its bytes.
  void UpdateFile(const char* name, const Json& value, int indentation = 2) {
    if (ParseSourceFile(file_, name) != value) files_[name] = value.dump(indentation) + "\n";
  }

  Json ParseSourceRules() const {
    const auto source = file_.source_files.find(kTokenizerJsonFileName);
    if (source == file_.source_files.end()) return Json::object();
    return Json::parse(MergeAddedTokens(source->second, file_));
  }

  void AdoptJsonRules() {
    rules_ = Json::parse(file_.content);
    RenumberAddedTokens(rules_);
    // The checkpoint may have further special tokens.
    if (const Json source = ParseSourceRules();
        source.contains("added_tokens") && source["added_tokens"] != rules_["added_tokens"]) {
      rules_["added_tokens"] = source["added_tokens"];
      rules_["model"]["vocab"] = source.at("model").at("vocab");
    }
    rules_["truncation"] = rules_["padding"] = nullptr;
    if (rules_["model"].contains("dropout")) rules_["model"]["dropout"] = nullptr;
  }

  void ConvertSentencePieceRules() {
    const SentencePieceModel model(file_.content);
    rules_ = ConvertToJson(model);
    // The two libraries break ties between equally likely unigram segmentations differently.
    // transformers can run SentencePiece itself, but then does not decode byte tokens.
    needs_sentencepiece_ =
        rules_.is_null() ||
        (model.algorithm == SentencePieceModel::Algorithm::kUnigram && !model.has_byte_fallback);
    files_[kSentencePieceFileName] = file_.content;
    if (rules_.is_null()) return;
    const Json source = ParseSourceFile(file_, kTokenizerJsonFileName);
    // Rendered chats must keep the IDs that the source's tokenizer gives them.
    if (model.adds_dummy_prefix && !chat_templates_.empty() &&
        (PrefixesOnlyFirstSegment(source.value("pre_tokenizer", Json())) ||
         config_.value("legacy", Json()) == false)) {
      RestrictPrefixToFirstSegment(model, rules_);
    }
    for (const Json& token : source.value("added_tokens", Json())) {
      if (token.at("id") >= model.pieces.size()) rules_["added_tokens"].push_back(token);
    }
  }

  void SetDocumentTokens() {
    const Vocabulary vocabulary(rules_.is_null() ? file_
                                                 : TokenizerFile{file_.name, rules_.dump()});
    const Json source_config = ParseEffectiveConfig(file_);
    Json token_map = ParseSourceFile(file_, kSpecialTokensMapFileName);
    const auto set_token = [&](const char* key, int32_t id, bool is_overridden) {
      const std::string source_token = ReadSpecialToken(source_config, key);
      // A chat template that uses the variable must keep rendering the same text.
      if (vocabulary.Contains(id) &&
          (source_token.empty() ||
           (is_overridden && chat_templates_.find(key) == std::string::npos))) {
        if (source_token == vocabulary.GetText(id)) return;
        config_[key] = vocabulary.GetText(id);
        if (token_map.contains(key)) token_map[key] = vocabulary.GetText(id);
      }
    };
    const Json stop_ids =
        ParseSourceFile(file_, kModelConfigFileName).value("eos_token_id", Json());
    set_token("eos_token", tokens_.end_id,
              !options_.use.continues_checkpoint || stop_ids.empty() ||
                  stop_ids.front() != tokens_.end_id);

    const int32_t first_id = generation_.first_id;
    set_token("bos_token", first_id < 0 && !has_settings_ ? tokens_.end_id : first_id,
              first_id >= 0);
    UpdateFile(kSpecialTokensMapFileName, token_map);
    // Without this key, llama.cpp adds a start token if it is usual for the tokenizer's type.
    if (config_.contains("add_bos_token") || (first_id < 0 && MayImplyStartToken())) {
      config_["add_bos_token"] = first_id >= 0;
    }
    if (config_.contains("add_eos_token")) config_["add_eos_token"] = false;
    if (needs_sentencepiece_) config_["special_tokens_pattern"] = first_id >= 0 ? "bos" : "none";
    if (rules_.is_null()) return;
    Json& own_processor = rules_["post_processor"];
    if (FindPrependedId(own_processor) != first_id || AddsFurtherTokens(own_processor)) {
      own_processor =
          first_id >= 0 ? CreatePostProcessor(vocabulary.GetText(first_id), first_id) : Json();
    }
  }

  bool HasSentencePieceVocabulary() const {
    return !file_.IsJson() || rules_.at("model").value("byte_fallback", Json()) == true;
  }

  bool MayImplyStartToken() const {
    return HasSentencePieceVocabulary() ||
           FindPrependedId(rules_.value("post_processor", Json())) >= 0;
  }

  // Without this key, llama.cpp adds a space for a SentencePiece vocabulary, and transformers 4
  // disables that of a byte-level pre-tokenizer.
  void SetPrefixSpace() {
    const bool adds_space = file_.IsJson()
                                ? AddsPrefixSpace(rules_.value("normalizer", Json())) ||
                                      AddsPrefixSpace(rules_.value("pre_tokenizer", Json()))
                                : SentencePieceModel(file_.content).adds_dummy_prefix;
    if (adds_space || config_.contains(kPrefixSpaceKey) || HasSentencePieceVocabulary()) {
      config_[kPrefixSpaceKey] = adds_space;
    }
  }

  // For Qwen's model types, llama.cpp's converter takes the vocabulary of tokenizer.model, which
  // implies a space, and reads no setting that disables it (journal/bug-t205-other-consumers.md).
  bool NeedsLlamaCppOverride() const {
    return options_.model_type.starts_with("qwen") && files_.contains(kSentencePieceFileName) &&
           config_.value(kPrefixSpaceKey, Json()) == false;
  }

  // Chat templates and the users of a checkpoint spell out its special tokens.
  void SetSpecialTokenParsing() {
    constexpr const char* kKey = "split_special_tokens";
    if (tokens_.parses_special_tokens) {
      if (!has_settings_ || config_.contains(kKey)) config_[kKey] = false;
    } else if (chat_templates_.empty() &&
               (!has_settings_ || (file_.document_tokens && !options_.use.continues_checkpoint))) {
      config_[kKey] = true;
    }
  }

  // A model's own class replaces the rules of tokenizer.json, which training used, by its own.
  void SetTokenizerClass() {
    const std::string source_class = ReadSpecialToken(config_, "tokenizer_class");
    // transformers 5 saves this list under a key where release 4 expects a table.
    if (const Json tokens = config_.value("extra_special_tokens", Json()); tokens.is_array()) {
      config_["additional_special_tokens"] = tokens;
      config_.erase("extra_special_tokens");
    }
    if (source_class.starts_with("Qwen2") && !config_.contains("auto_map") && HasQwenRules(rules_))
      return;
    const std::string class_name =
        needs_sentencepiece_ ? "SentencePieceBackend" : "PreTrainedTokenizerFast";
    config_["tokenizer_class"] = class_name;
    // The second is the name of PreTrainedTokenizerFast that only transformers 5 has.
    if (source_class != class_name &&
        (needs_sentencepiece_ || source_class != "TokenizersBackend")) {
      config_.emplace("model_input_names", Json::array({"input_ids", "attention_mask"}));
      config_.emplace("clean_up_tokenization_spaces", false);
      if (source_class.starts_with("Llama")) config_.emplace("padding_side", "left");
      config_.erase("legacy");
    }
    config_.erase("auto_map");
    std::erase_if(files_, [](const auto& entry) { return entry.first.ends_with(".py"); });
    if (needs_sentencepiece_) {
      config_["auto_map"]["AutoTokenizer"] =
          Json::array({"tokenization.FarpipeTokenizer", nullptr});
      files_["tokenization.py"] = kTokenizationSource;
      return;
    }
    if (options_.model_type != "qwen2" || HasQwenRules(rules_)) return;
    // For this model type, AutoTokenizer takes Qwen's class unless the configuration has an
    // auto_map. The module that it names is run only with trust_remote_code. It needs a class of
    // its own, because save_pretrained copies the file that defines the class.
    config_["auto_map"]["AutoTokenizer"] =
        Json::array({nullptr, "tokenization.FarpipeTokenizerFast"});
    files_["tokenization.py"] =
        "from transformers import PreTrainedTokenizerFast\n\n\n"
        "class FarpipeTokenizerFast(PreTrainedTokenizerFast):\n    pass\n";
  }

  // Adds the start token and `stop_ids` to a checkpoint's settings. A changed list starts with the
  // end token, which `prepare` takes from there.
  Json AddTokenIds(Json settings, std::set<int32_t> stop_ids) const {
    if (tokens_.start_id >= 0) settings["bos_token_id"] = tokens_.start_id;
    if (tokens_.end_id < 0) return settings;
    settings.emplace("bos_token_id", tokens_.end_id);
    Json& value = settings["eos_token_id"];
    std::set<int32_t> source_ids;
    for (const int32_t id : value) {
      source_ids.insert(id);
      if (generation_.stop_ids.contains(id)) stop_ids.insert(id);
    }
    if (source_ids == stop_ids) return settings;
    stop_ids.erase(tokens_.end_id);
    value = stop_ids.empty() ? Json(tokens_.end_id) : Json::array({tokens_.end_id});
    for (const int32_t id : stop_ids) value.push_back(id);
    return settings;
  }

  const TokenizerFile& file_;
  const TokenizerExportOptions& options_;
  const bool has_settings_;
  const std::string chat_templates_;
  const DocumentTokens tokens_;
  const GenerationTokens generation_;
  FileContents files_;
  Json config_;
  Json rules_;  // null for a SentencePiece model that tokenizer.json cannot express
  bool needs_sentencepiece_ = false;
};

}  // namespace

ExportedTokenizer ExportTokenizer(const TokenizerFile& file,
                                  const TokenizerExportOptions& options) try {
  if (!file.content.empty()) return TokenizerExporter(file, options).CreateFiles();
  FileContents files = file.source_files;
  files.erase(kModelConfigFileName);
  return {std::move(files), ReadModelTokenIds(file)};
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

std::optional<std::string> FindExportRulesForPrompt(const TokenizerFile& file,
                                                    const TokenizerUse& use,
                                                    std::string_view prompt) try {
  const TokenizerExportOptions options{.use = use};
  return TokenizerExporter(file, options).FindRulesForPrompt(prompt);
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

}  // namespace farpipe
