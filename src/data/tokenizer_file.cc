#include "data/tokenizer_file.h"

#include <nlohmann/json.hpp>

#include "base/text_file.h"

namespace farpipe {
namespace {

constexpr size_t kMaxTokenizerBytes = size_t{256} << 20;

}  // namespace

std::string TokenizerFile::ReadEndToken() const {
  if (config.empty()) return {};
  try {
    const auto token = nlohmann::json::parse(config).value("eos_token", nlohmann::json());
    if (token.is_null()) return {};
    return (token.is_object() ? token.at("content") : token).get<std::string>();
  } catch (const nlohmann::json::exception& error) {
    throw Error("cannot read eos_token from the {} beside {}: {:.200}", kTokenizerConfigFileName,
                name, error.what());
  }
}

void TokenizerFile::SetEndToken(const std::string& token) {
  if (ReadEndToken() == token) return;
  nlohmann::json settings = config.empty() ? nlohmann::json() : nlohmann::json::parse(config);
  settings["eos_token"] = token;
  config = settings.dump(2) + "\n";
}

bool TokenizerFile::IsJson() const { return content.starts_with('{') || name.ends_with(".json"); }

Digest TokenizerFile::ComputeContentDigest() const { return ComputeDigest(AsBytes(content)); }

TokenizerFile ReadTokenizerFile(const std::filesystem::path& path) {
  TokenizerFile file{.name = path, .content = ReadTextFile(path, kMaxTokenizerBytes)};
  const std::filesystem::path config_path = path.parent_path() / kTokenizerConfigFileName;
  if (file.IsJson() && std::filesystem::exists(config_path)) {
    file.config = ReadTextFile(config_path, kMaxTokenizerBytes);
  }
  return file;
}

std::optional<std::filesystem::path> FindTokenizerFile(const std::filesystem::path& directory) {
  for (const char* name : {kSentencePieceFileName, kTokenizerJsonFileName}) {
    if (std::error_code ignored; std::filesystem::is_regular_file(directory / name, ignored)) {
      return directory / name;
    }
  }
  return std::nullopt;
}

void WriteTokenizerFile(const TokenizerFile& file, const std::filesystem::path& directory) {
  if (!file.config.empty()) WriteTextFile(directory / kTokenizerConfigFileName, file.config);
  WriteTextFile(directory / (file.IsJson() ? kTokenizerJsonFileName : kSentencePieceFileName),
                file.content);
}

}  // namespace farpipe
