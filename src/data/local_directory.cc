#include "data/local_directory.h"

#include <fstream>
#include <system_error>

#include "base/scratch_directory.h"
#include "data/remote_file.h"
#include "data/tokenizer_file.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

bool IsSettingsFile(const std::string& name) {
  return IsTokenizerSourceFile(name) || name == kDocumentTokensFileName ||
         name.ends_with(".index.json");
}

// Readers of the settings check whether these exist.
bool IsPlaceholderFile(const std::string& name) {
  return name.ends_with(".safetensors") || name == "train_000000.bin" ||
         name == "adapter_model.bin";
}

void CopySettings(const fs::path& url, const fs::path& target) {
  const auto listing = ListRemoteDirectory(url, /*needs_refresh=*/true);
  for (const ObjectInfo& object : listing->objects) {
    const std::string name = fs::path(object.key).filename();
    if (!IsSettingsFile(name) && !IsPlaceholderFile(name)) continue;
    std::ofstream file(target / name, std::ios::binary);
    // One more byte makes the reader refuse the size.
    if (IsSettingsFile(name))
      file << OpenRemoteFile(url / name)->ReadPrefix(kMaxTokenizerBytes + 1);
    file.close();
    if (!file)
      throw RemoteReadError("cannot copy {} to {}", (url / name).string(), target.string());
  }
  for (const std::string& prefix : listing->subdirectories) {
    const std::string name = fs::path(prefix).parent_path().filename();
    const bool has_settings =
        name == kTokenizerSourceDirectoryName || name == kChatTemplateDirectoryName;
    if (!has_settings && !name.starts_with(".prepare-")) continue;
    if (std::error_code error; !fs::create_directory(target / name, error)) {
      throw RemoteReadError("cannot create {}: {}", (target / name).string(), error.message());
    }
    if (has_settings) CopySettings(url / name, target / name);
  }
}

}  // namespace

std::string LocalDirectory::RestoreNames(std::string text) const {
  for (size_t offset = 0;
       path_ != original_path_ && (offset = text.find(path_.native(), offset)) != std::string::npos;
       offset += original_path_.native().size()) {
    text.replace(offset, path_.native().size(), original_path_.native());
  }
  return text;
}

void ReadLocalDirectory(const fs::path& directory,
                        const std::function<void(const LocalDirectory&)>& read) {
  if (!IsS3Url(directory.native())) return read({directory, directory});
  const fs::path url = directory.has_filename() ? directory : directory.parent_path();
  const ScratchDirectory copy;
  CopySettings(url, copy.path());
  const LocalDirectory local(copy.path(), url);
  try {
    read(local);
  } catch (const Error& error) {
    throw Error("{}", local.RestoreNames(error.what()));
  }
}

}  // namespace farpipe
