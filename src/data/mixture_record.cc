#include "data/mixture_record.h"

#include "base/serialize.h"
#include "base/text_file.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryName = "data_sources";

using Record = std::pair<Digest, Mixture>;

}  // namespace

// A file is named by the digest of its content.
void WriteMixtureRecord(const fs::path& directory, Digest data_digest, const Mixture& mixture) {
  const Bytes bytes = Serialize(Record(data_digest, mixture));
  fs::create_directory(directory / kDirectoryName);
  WriteTextFile(directory / kDirectoryName / ComputeDigest(bytes).ToHex(),
                std::string(AsText(bytes)));
}

std::map<Digest, Mixture> ReadMixtureRecords(const fs::path& directory) {
  std::map<Digest, Mixture> records;
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(directory / kDirectoryName, error)) {
    if (path.has_extension()) continue;  // A writer is about to rename it.
    const std::string text = ReadTextFile(path);
    if (path.filename() == ComputeDigest(AsBytes(text)).ToHex()) {
      records.insert(Deserialize<Record>(AsBytes(text), "record of data sources"));
    }
  }
  return records;
}

}  // namespace farpipe
