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
#include "data/document_tokens.h"
#include "data/sentencepiece_model.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;
using Piece = SentencePieceModel::Piece;
using enum SentencePieceModel::PieceType;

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

// For this model type, AutoTokenizer replaces the rules of tokenizer.json by Qwen's, unless the
// configuration has an auto_map. The module that it names is run only with trust_remote_code.
void KeepRulesForQwen2(Json& config, const std::filesystem::path& directory) {
  const std::string class_name = config["tokenizer_class"];
  config["auto_map"]["AutoTokenizer"] = Json::array({nullptr, "tokenization." + class_name});
  WriteTextFile(directory / "tokenization.py",
                fmt::format("from transformers import {}\n", class_name));
}

Json DescribeTokenIds(const DocumentTokens& tokens) {
  const auto describe_id = [](int32_t id) { return id >= 0 ? Json(id) : Json(); };
  // Without a start token, each document follows the token that ends the one before.
  return {{"bos_token_id", describe_id(tokens.start_id >= 0 ? tokens.start_id : tokens.end_id)},
          {"eos_token_id", describe_id(tokens.end_id)}};
}

Json CopySourceFiles(const TokenizerFile& file, const TokenizerExportOptions& options,
                     const std::filesystem::path& directory) {
  FileContents files = file.source_files;
  const auto model_config_file = files.extract(kModelConfigFileName);
  const Json model_config =
      model_config_file ? Json::parse(model_config_file.mapped()) : Json::object();
  if (!options.continues_checkpoint) files.erase(kGenerationConfigFileName);
  WriteFileContents(files, directory);

  Json config = Json::parse(files.at(kTokenizerConfigFileName));
  const std::string class_name = config.value("tokenizer_class", "Qwen2Tokenizer");
  if (options.model_type == "qwen2" && model_config.value("model_type", "") != "qwen2" &&
      !class_name.starts_with("Qwen2") && !config.contains("auto_map")) {
    KeepRulesForQwen2(config, directory);
    WriteTextFile(directory / kTokenizerConfigFileName, config.dump(2) + "\n");
  }

  if (!options.continues_checkpoint || !model_config_file) {
    return DescribeTokenIds(SelectDocumentTokens(file));
  }
  Json token_ids = Json::object();
  for (const auto& entry : model_config.items()) {
    if (entry.key().ends_with("_token_id")) token_ids[entry.key()] = entry.value();
  }
  return token_ids;
}

Json CreateFiles(const TokenizerFile& file, const TokenizerExportOptions& options,
                 const std::filesystem::path& directory) {
  const DocumentTokens tokens = SelectDocumentTokens(file);
  Json rules;
  bool needs_sentencepiece = false;
  if (file.IsJson()) {
    rules = Json::parse(file.content);
    rules["truncation"] = rules["padding"] = nullptr;
    if (rules["model"].contains("dropout")) rules["model"]["dropout"] = nullptr;
  } else {
    const SentencePieceModel model(file.content);
    rules = ConvertToJson(model);
    // The two libraries break ties between equally likely unigram segmentations differently.
    // transformers can run SentencePiece itself, but then does not decode byte tokens.
    needs_sentencepiece =
        rules.is_null() ||
        (model.algorithm == SentencePieceModel::Algorithm::kUnigram && !model.has_byte_fallback);
    WriteTextFile(directory / kSentencePieceFileName, file.content);
  }
  Json config = {{"tokenizer_class", "PreTrainedTokenizerFast"},
                 {"model_input_names", Json::array({"input_ids", "attention_mask"})},
                 {"clean_up_tokenization_spaces", false},
                 {"split_special_tokens", !tokens.parses_special_tokens}};
  const Vocabulary vocabulary(file);
  const int32_t first_id = tokens.start_id >= 0 ? tokens.start_id : tokens.end_id;
  if (first_id >= 0) config["bos_token"] = vocabulary.GetText(first_id);
  if (tokens.end_id >= 0) config["eos_token"] = vocabulary.GetText(tokens.end_id);
  const bool prepends_token = tokens.start_id >= 0 || (options.prepends_end_token && first_id >= 0);
  if (needs_sentencepiece) {
    config["tokenizer_class"] = "SentencePieceBackend";
    config["special_tokens_pattern"] = prepends_token ? "bos" : "none";
  }
  if (!rules.is_null()) {
    rules["post_processor"] =
        prepends_token ? CreatePostProcessor(vocabulary.GetText(first_id), first_id) : Json();
    WriteTextFile(directory / kTokenizerJsonFileName, rules.dump() + "\n");
  }
  if (options.model_type == "qwen2") KeepRulesForQwen2(config, directory);
  WriteTextFile(directory / kTokenizerConfigFileName, config.dump(2) + "\n");
  return DescribeTokenIds(tokens);
}

}  // namespace

Json ExportTokenizer(const TokenizerFile& file, const TokenizerExportOptions& options,
                     const std::filesystem::path& directory) try {
  return HasTokenizerSettings(file.source_files) ? CopySourceFiles(file, options, directory)
                                                 : CreateFiles(file, options, directory);
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

}  // namespace farpipe
