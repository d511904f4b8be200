#include "data/chat_renderer.h"

#include <nlohmann/json.hpp>

#include "base/digest.h"
#include "data/document_tokens.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

// Returns the templates by name. As in transformers, files take precedence over the configuration.
Json ListTemplates(const TokenizerFile& file) {
  Json templates = Json::object();
  for (const auto& [name, content] : file.source_files) {
    const std::filesystem::path path = name;
    if (name == "chat_template.jinja") templates["default"] = content;
    if (path.has_parent_path() && path.extension() == ".jinja") templates[path.stem()] = content;
  }
  if (!templates.empty()) return templates;
  const Json value = ParseTokenizerConfig(file).value("chat_template", Json());
  if (value.is_string()) return {{"default", value}};
  for (const Json& entry : value) templates[entry.at("name")] = entry.at("template");
  return templates;
}

// Returns bos_token and the like.
Json ListTokenVariables(const TokenizerFile& file) {
  Json config = ParseEffectiveConfig(file);
  if (const Json extra = config.value("extra_special_tokens", Json()); extra.is_object()) {
    config.update(extra);
  }
  Json variables = Json::object();
  for (const auto& entry : config.items()) {
    if (entry.key().ends_with("_token") &&
        (entry.value().is_string() || entry.value().contains("content"))) {
      variables[entry.key()] = ReadSpecialToken(config, entry.key().c_str());
    }
  }
  return variables;
}

Json ListSpecialTexts(const TokenizerFile& file) {
  Json texts = Json::array();
  for (const Json& token : Json::parse(file.content).value("added_tokens", Json())) {
    if (token.value("special", false)) texts.push_back(token.at("content"));
  }
  return texts;
}

}  // namespace

ChatRenderer::ChatRenderer(const TokenizerFile& tokenizer) try {
  const Json templates = ListTemplates(tokenizer);
  if (!templates.contains("default")) {
    throw Error("the settings beside {} have no default chat template; pass --chat-template",
                tokenizer.name);
  }
  const Json settings = {{"sources", templates},
                         {"variables", ListTokenVariables(tokenizer)},
                         {"special_tokens", ListSpecialTexts(tokenizer)}};
  client_.CallFunction("load_chat_template", {settings.dump()}, "load the chat template");
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", tokenizer.name, error.what());
}

Passage ChatRenderer::RenderChat(std::string_view record, std::string_view field) {
  std::vector<std::string> results =
      client_.CallFunction("render_chat", {record, field}, "render a chat");
  if (results.size() == 1) throw BadChatError("{:.300}", results[0]);
  const uint64_t hash = ComputeDigest(AsBytes(results.at(0))).low;
  return {.text = std::move(results[0]),
          .document_hash = hash,
          .starts_document = true,
          .ends_document = true,
          .answer_ranges = std::move(results[1])};
}

}  // namespace farpipe
