#include "data/input_files.h"

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "base/error.h"
#include "base/text_file.h"
#include "data/corpus_directory.h"
#include "data/input_stream.h"
#include "data/table_formats.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Spark, Hive and Dask put metadata beside the parts of a table, under names that start
// with an underscore. Their readers skip those. Among text files, such a name is ordinary.
// So a table's directory that has other files too loses only the names that those programs use.
void RemoveTableMetadata(const fs::path& directory, std::vector<std::string>& paths,
                         std::vector<std::string>& skipped_paths) {
  static const std::regex kPartPattern(R"(part[-.]\d{5}.*|.*\.(parquet|parq|pq))");
  static const std::regex kMetadataPattern(
      R"(_(SUCCESS|(common_)?metadata|temporary|checkpoints?|(started|committed)_\w+))");
  const auto has_underscore = [](const fs::path& name) {
    return name.native().starts_with('_') && name.native().find('=') == std::string::npos;
  };
  const auto is_part = [](const fs::path& path) {
    return std::regex_match(path.filename().native(), kPartPattern);
  };
  std::set<fs::path> part_ancestors;
  std::set<fs::path> text_ancestors;
  for (const fs::path path : paths) {
    fs::path relative = path.lexically_relative(directory);
    while (!relative.empty() && !has_underscore(relative.filename())) {
      relative = relative.parent_path();
      (is_part(path) ? part_ancestors : text_ancestors).insert(relative);
    }
  }
  const auto is_metadata = [&](const fs::path& path) {
    const fs::path relative = path.lexically_relative(directory);
    fs::path parent;
    for (const fs::path& name : relative) {
      if (has_underscore(name) && part_ancestors.contains(parent) &&
          (std::regex_match(name.native(), kMetadataPattern) ||
           (parent / name == relative && !is_part(name) && !text_ancestors.contains(parent)))) {
        return true;
      }
      parent /= name;
    }
    return false;
  };
  std::ranges::copy_if(paths, std::back_inserter(skipped_paths), is_metadata);
  std::erase_if(paths, is_metadata);
}

std::vector<std::string> ListDirectory(const fs::path& directory, const fs::path& output_directory,
                                       std::vector<std::string>& skipped_paths) {
  std::vector<std::string> paths;
  for (fs::recursive_directory_iterator entry(directory,
                                              fs::directory_options::follow_directory_symlink);
       entry != fs::recursive_directory_iterator(); ++entry) {
    const fs::path& path = entry->path();
    std::error_code ignored;
    if (IsCorpusFile(path) && fs::equivalent(path.parent_path(), output_directory, ignored)) {
      entry.disable_recursion_pending();
    } else if (path.filename().native().starts_with('.') || path.filename() == "lost+found" ||
               entry->is_other(ignored)) {
      entry.disable_recursion_pending();
      skipped_paths.push_back(path);
    } else if (!entry->exists()) {
      throw Error("cannot open {}: the target of the link does not exist", path.string());
    } else if (entry->is_regular_file()) {
      paths.push_back(path);
    }
  }
  RemoveTableMetadata(directory, paths, skipped_paths);
  if (paths.empty()) throw Error("the directory {} has no input files", directory.string());
  std::sort(paths.begin(), paths.end());
  return paths;
}

// Keeps one name of each file that links make reachable under several, preferably its own.
void RemoveAliases(std::vector<InputFile>& files, std::vector<std::string>& skipped_paths) {
  std::map<fs::path, fs::path> kept_paths;  // by canonical path
  for (const InputFile& file : files) {
    if (IsPipe(file)) continue;
    fs::path& kept = kept_paths[fs::canonical(file.path)];
    if (kept.empty() || (fs::is_symlink(kept) && !fs::is_symlink(file.path))) kept = file.path;
  }
  const auto is_alias = [&](const InputFile& file) {
    return !IsPipe(file) && kept_paths.at(fs::canonical(file.path)) != file.path;
  };
  for (const InputFile& file : files) {
    if (is_alias(file)) skipped_paths.push_back(file.name);
  }
  std::erase_if(files, is_alias);
}

}  // namespace

InputListing ListInputFiles(const std::vector<fs::path>& paths, const fs::path& output_directory) {
  std::vector<InputFile> files;
  std::vector<std::string> skipped_paths;
  for (const fs::path& path : paths) {
    std::error_code error;
    if (path == "-") {
      files.push_back({path, "standard input"});
    } else if (fs::is_directory(path, error)) {
      for (const std::string& name : ListDirectory(path, output_directory, skipped_paths)) {
        files.push_back({name, name});
      }
    } else if (error) {
      throw Error("cannot open {}: {}", path.string(), error.message());
    } else {
      files.push_back({path, path});
    }
  }
  CheckNoTransactionLog(files);
  RemoveAliases(files, skipped_paths);
  std::ranges::sort(skipped_paths);
  return {std::move(files), std::move(skipped_paths)};
}

bool IsPipe(const InputFile& file) { return file.path == "-" || !fs::is_regular_file(file.path); }

int64_t SumFileSizes(const std::vector<InputFile>& files) {
  int64_t size_bytes = 0;
  for (const InputFile& file : files) {
    if (IsPipe(file)) return 0;
    size_bytes += static_cast<int64_t>(fs::file_size(file.path));
  }
  return size_bytes;
}

void CopyPipesToFiles(std::vector<InputFile>& files, const fs::path& directory) {
  std::string buffer(size_t{1} << 20, '\0');
  for (size_t i = 0; i < files.size(); ++i) {
    if (!IsPipe(files[i])) continue;
    const auto input = OpenInputStream(files[i].path, files[i].name);
    files[i].path = directory / fmt::format("input_{}", i);
    AppendTextFile(files[i].path, "");
    while (const size_t size = input->ReadBytes(buffer)) {
      AppendTextFile(files[i].path, {buffer.data(), size});
    }
  }
}

}  // namespace farpipe
