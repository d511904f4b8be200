#include "data/input_record.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <regex>

#include "base/error.h"
#include "base/permissions.h"
#include "base/text_file.h"
#include "data/read_only_file.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// By InputKind.
constexpr std::array<std::string_view, 3> kKindNames = {"tokenizer", "files", "blocks"};

std::string FormatReference(const InputReference& reference) {
  return fmt::format("{}-{}-{}-{}",
                     kKindNames[static_cast<size_t>(reference.kind) % kKindNames.size()],
                     reference.owner.ToHex(), reference.rank, reference.digest.ToHex());
}

std::optional<InputReference> ParseReference(const std::string& name) {
  static const std::regex kPattern(
      R"((tokenizer|files|blocks)-([0-9a-f]{32})-(\d{1,4})-([0-9a-f]{32}))");
  std::smatch fields;
  if (!std::regex_match(name, fields, kPattern)) return std::nullopt;
  const auto kind_index = std::ranges::find(kKindNames, fields.str(1)) - kKindNames.begin();
  return InputReference{static_cast<InputKind>(kind_index), Digest::ParseHex(fields.str(2)),
                        std::stoi(fields.str(3)), Digest::ParseHex(fields.str(4))};
}

}  // namespace

void InputRecord::AddObject(InputKind kind, Digest owner, int rank, std::string content) {
  const Digest digest = ComputeDigest(AsBytes(content));
  references.insert({kind, owner, rank, digest});
  objects[digest] = std::move(content);
}

void InputRecord::MergeRecord(InputRecord other) {
  references.merge(other.references);
  objects.merge(other.objects);
}

fs::path GetInputDirectory(const fs::path& directory) { return directory / "inputs"; }

fs::path GetInputObjectPath(const fs::path& directory, Digest digest) {
  return GetInputDirectory(directory) / digest.ToHex();
}

std::set<InputReference> ListInputReferences(const fs::path& directory) {
  std::set<InputReference> references;
  std::error_code error;
  for (fs::directory_iterator entry(GetInputDirectory(directory), error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (const auto reference = ParseReference(entry->path().filename())) {
      references.insert(*reference);
    }
  }
  return references;
}

std::optional<std::string> ReadInputObject(const fs::path& directory, Digest digest) try {
  std::string content = ReadTextFile(GetInputObjectPath(directory, digest));
  if (ComputeDigest(AsBytes(content)) != digest) return std::nullopt;
  return content;
} catch (const Error&) {
  return std::nullopt;
}

InputRecord ReadStoredInputs(const fs::path& directory, InputKind kind) {
  InputRecord record;
  for (const InputReference& reference :
       SelectEffectiveReferences(ListInputReferences(directory))) {
    if (reference.kind != kind) continue;
    record.references.insert(reference);
    if (record.objects.contains(reference.digest)) continue;
    if (auto content = ReadInputObject(directory, reference.digest)) {
      record.objects[reference.digest] = std::move(*content);
    }
  }
  return record;
}

void WriteInputRecord(const fs::path& directory, const InputRecord& record) try {
  // Two threads that write one object would use the same temporary file.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const fs::path input_directory = GetInputDirectory(directory);
  // A trained vocabulary holds words of the data.
  if (fs::create_directory(input_directory)) DenyOtherUsers(input_directory);
  // These two syncs depend on no change, because an earlier call may have made it and failed to
  // sync.
  ReadOnlyFile(directory).SyncContent();
  for (const auto& [digest, content] : record.objects) {
    if (ReadInputObject(directory, digest)) continue;
    WriteTextFile(GetInputObjectPath(directory, digest), content);
  }
  // After a power loss, no reference may outlast the only copy of its object.
  ReadOnlyFile(input_directory).SyncContent();
  bool has_new_reference = false;
  for (const InputReference& reference : record.references) {
    const fs::path path = input_directory / FormatReference(reference);
    if (fs::exists(path)) continue;
    AppendTextFile(path, "");
    has_new_reference = true;
  }
  if (has_new_reference) ReadOnlyFile(input_directory).SyncContent();
} catch (const fs::filesystem_error& error) {
  throw Error("cannot write {}: {}", error.path1().string(), error.code().message());
}

}  // namespace farpipe
