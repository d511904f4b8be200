#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace farpipe {

struct InputFile {
  std::filesystem::path path;  // "-" for standard input
  std::string name;            // for messages, and for the extension
};

struct InputListing {
  std::vector<InputFile> files;
  std::vector<std::string> skipped_paths;  // hidden names, special files and tables' metadata
};

// Replaces each directory by the files below it, in byte order of their paths. Leaves out the
// corpus in `output_directory`. Throws Error if a path does not exist or a directory has no files.
InputListing ListInputFiles(const std::vector<std::filesystem::path>& paths,
                            const std::filesystem::path& output_directory);

// Returns the sum of the files' sizes, or 0 if one is a pipe.
int64_t SumFileSizes(const std::vector<InputFile>& files);

// Replaces each pipe by a copy of its content in `directory`, which can be read twice.
void CopyPipesToFiles(std::vector<InputFile>& files, const std::filesystem::path& directory);

bool IsPipe(const InputFile& file);

}  // namespace farpipe
