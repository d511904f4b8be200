#include "data/tokenizer_file.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/text_file.h"
#include "base/url_check.h"
#include "data/corpus_directory.h"
#include "data/read_only_file.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::array kSourcePatterns = {kSentencePieceFileName,
                                        kTokenizerJsonFileName,
                                        kTokenizerConfigFileName,
                                        kModelConfigFileName,
                                        kGenerationConfigFileName,
                                        "special_tokens_map.json",
                                        "added_tokens.json",
                                        "vocab.json",
                                        "merges.txt",
                                        "chat_template.json",
                                        "*.jinja",
                                        "tokenization*.py"};

void AddSourceFiles(const fs::path& directory, const fs::path& subdirectory, FileContents& files) {
  if (!fs::is_directory(directory / subdirectory)) return;
  for (const fs::path& path : fs::directory_iterator(directory / subdirectory)) {
    if (IsTokenizerSourceFile(path.filename())) {
      files[subdirectory / path.filename()] = ReadTextFile(path, kMaxTokenizerBytes);
    }
  }
}

DocumentTokens ReadDocumentTokens(const fs::path& path) try {
  const auto tokens = nlohmann::json::parse(ReadTextFile(path, kMaxTokenizerBytes));
  return {tokens.at("start_token_id"), tokens.at("end_token_id"),
          tokens.value("parses_special_tokens", false),
          tokens.value("other_end_token_ids", std::set<int32_t>())};
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is malformed: {:.200}", path.string(), error.what());
}

}  // namespace

bool IsTokenizerSourceFile(const std::string& name) {
  return std::ranges::any_of(kSourcePatterns, [&](const char* pattern) {
    return fnmatch(pattern, name.c_str(), FNM_PERIOD) == 0;
  });
}

bool TokenizerFile::IsJson() const { return content.starts_with('{') || name.ends_with(".json"); }

Digest TokenizerFile::ComputeContentDigest() const { return ComputeDigest(AsBytes(content)); }

bool TokenizerFile::MatchesDigest(Digest digest) const {
  const auto matches_source = [&](const char* file_name) {
    return source_files.contains(file_name) &&
           ComputeDigest(AsBytes(source_files.at(file_name))) == digest;
  };
  return ComputeContentDigest() == digest || matches_source(kSentencePieceFileName) ||
         matches_source(kTokenizerJsonFileName);
}

FileContents ReadSourceFiles(const fs::path& directory) try {
  FileContents files;
  AddSourceFiles(fs::absolute(directory / "."), "", files);
  AddSourceFiles(directory, kChatTemplateDirectoryName, files);
  return files;
} catch (const fs::filesystem_error& error) {
  throw Error("cannot list {}: {}", error.path1().string(), error.code().message());
}

bool HasTokenizerSettings(const FileContents& files) {
  const auto config = files.find(kTokenizerConfigFileName);
  return config != files.end() &&
         (files.contains(kModelConfigFileName) ||
          nlohmann::json::parse(config->second, nullptr, false).contains("tokenizer_class"));
}

void WriteFileContents(const FileContents& files, const fs::path& directory) {
  std::set<fs::path> directories;
  for (const auto& [name, content] : files) {
    // The names may come from a worker.
    if (name.starts_with('/') || name.find("../") != std::string::npos) {
      throw Error("the tokenizer has a file outside its directory: {}", name);
    }
    fs::create_directories(*directories.insert((directory / name).parent_path()).first);
    WriteFileInPlace(directory / name, std::array<std::string_view, 1>{content});
  }
  for (const fs::path& path : directories) ReadOnlyFile(path).SyncContent();
}

TokenizerFile ReadStoredTokenizerFile(const fs::path& path) {
  const fs::path directory = path.parent_path();
  TokenizerFile file{.name = path,
                     .content = ReadTextFile(path, kMaxTokenizerBytes),
                     .source_files = ReadSourceFiles(directory / kTokenizerSourceDirectoryName)};
  if (file.IsJson() && fs::exists(directory / kTokenizerConfigFileName)) {
    file.config = ReadTextFile(directory / kTokenizerConfigFileName, kMaxTokenizerBytes);
  }
  if (fs::exists(directory / kDocumentTokensFileName)) {
    file.document_tokens = ReadDocumentTokens(directory / kDocumentTokensFileName);
  }
  return file;
}

TokenizerFile ReadTokenizerFile(const fs::path& path) {
  const fs::path directory = path.parent_path();
  CheckCorpusIsComplete(directory);
  TokenizerFile file = ReadStoredTokenizerFile(path);
  // The settings of a corpus are those of its tokenizer.model, if it has one.
  if (file.document_tokens && path.filename() == kTokenizerJsonFileName &&
      fs::exists(directory / kSentencePieceFileName)) {
    const auto source = file.source_files.find(kTokenizerJsonFileName);
    if (source == file.source_files.end() || source->second != file.content) {
      return {.name = file.name, .content = file.content, .config = file.config};
    }
  }
  // The other files of a corpus directory may be left from an earlier tokenizer.
  if (file.document_tokens || fs::exists(directory / "train_000000.bin") ||
      !fs::exists(directory / kTokenizerConfigFileName)) {
    return file;
  }
  file.source_files = ReadSourceFiles(directory);
  const auto source =
      file.source_files.find(file.IsJson() ? kTokenizerJsonFileName : kSentencePieceFileName);
  if (!HasTokenizerSettings(file.source_files) || source == file.source_files.end() ||
      source->second != file.content) {
    file.source_files.clear();
  }
  return file;
}

std::optional<fs::path> FindTokenizerFile(const fs::path& directory) {
  for (const char* name : {kSentencePieceFileName, kTokenizerJsonFileName}) {
    const fs::path path = directory / name;
    std::error_code ignored;
    if (IsS3Url(path.native()) ? DataPathExists(path) : is_regular_file(path, ignored)) return path;
  }
  return std::nullopt;
}

void WriteTokenizerFile(const TokenizerFile& file, const fs::path& directory) {
  WriteFileContents(file.source_files, directory / kTokenizerSourceDirectoryName);
  if (!file.config.empty()) WriteTextFile(directory / kTokenizerConfigFileName, file.config);
  if (const auto& tokens = file.document_tokens) {
    nlohmann::json ids = {{"start_token_id", tokens->start_id}, {"end_token_id", tokens->end_id}};
    if (tokens->parses_special_tokens) ids["parses_special_tokens"] = true;
    if (!tokens->other_end_ids.empty()) ids["other_end_token_ids"] = tokens->other_end_ids;
    WriteTextFile(directory / kDocumentTokensFileName, ids.dump() + "\n");
  }
  WriteTextFile(directory / (file.IsJson() ? kTokenizerJsonFileName : kSentencePieceFileName),
                file.content);
}

}  // namespace farpipe
