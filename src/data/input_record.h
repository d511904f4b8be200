#pragma once

// What a run needs besides its checkpoints, in inputs/ of an output directory or a state directory
// (docs/formats.md). An object is named by the digest of its content, and a reference has all its
// fields in its name. No file ever changes, so the union of any copies is a valid record.

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/digest.h"
#include "data/input_reference.h"

namespace farpipe {

struct InputRecord {
  std::set<InputReference> references;
  std::map<Digest, std::string> objects;  // The intact ones, by digest.
  FARPIPE_FIELDS(references, objects)

  void AddObject(InputKind kind, Digest owner, int rank, std::string content);
  void MergeRecord(InputRecord other);
};

std::filesystem::path GetInputDirectory(const std::filesystem::path& directory);
std::filesystem::path GetInputObjectPath(const std::filesystem::path& directory, Digest digest);

// Ignores files with other names.
std::set<InputReference> ListInputReferences(const std::filesystem::path& directory);
// Returns nothing if the object is missing, unreadable or damaged.
std::optional<std::string> ReadInputObject(const std::filesystem::path& directory, Digest digest);
// Returns the references of `kind` that are in effect, and their intact objects.
InputRecord ReadStoredInputs(const std::filesystem::path& directory, InputKind kind);

// Durably adds what `directory` lacks, and replaces damaged objects. Throws Error.
void WriteInputRecord(const std::filesystem::path& directory, const InputRecord& record);

}  // namespace farpipe
