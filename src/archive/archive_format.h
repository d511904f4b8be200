#pragma once

// The keys and the records of an archive. docs/formats.md specifies them.

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/serialize.h"
#include "data/input_record.h"
#include "objects/object_store.h"
#include "store/checkpoint_file.h"
#include "store/pins.h"

namespace farpipe {

// Every key starts with "farpipe-VERSION/".
inline constexpr int kArchiveFormatVersion = 1;
inline constexpr const char* kArchiveKeyPrefix = "farpipe-";

// Makes a step visible. It is written after all other objects of the step.
struct StepManifest {
  RunHistory history;  // Ends with the run that computed the step.
  CommitRecord commit;
  std::vector<CheckpointHeader> states;  // By stage.
  std::vector<Digest> commit_chunks;     // Of the objects with the commits from step 1, in order.
  int keep_count = 0;                    // checkpoint.archive_keep_snapshots of its writer.
  FARPIPE_FIELDS(history, commit, states, commit_chunks, keep_count)
};

// What a run needs besides its checkpoints. An archive has the union of any number of these.
struct ArchivedInputs {
  InputRecord record;
  std::map<Digest, Mixture> mixtures;                // By data digest.
  std::set<std::vector<std::string>> data_settings;  // ListDataSettings of the run's commands.
  FARPIPE_FIELDS(record, mixtures, data_settings)
};

// Returns the key of `name`, which is relative to the root of this format version.
std::string GetArchiveKey(std::string_view name);
// Returns "INDEX-RUN_ID-STEP", by which keys name a step of `history`.
std::string FormatStepName(const RunHistory& history, StepId id);

// The keys of one step.
class StepKeys {
 public:
  StepKeys(const RunHistory& history, StepId id)
      : prefix_(GetArchiveKey("steps/" + FormatStepName(history, id) + "/")) {}

  std::string GetStateKey(const StateInfo& info) const;
  // The receipt holds the state's CheckpointHeader, and is written once the state is verified.
  std::string GetReceiptKey(const StateInfo& info) const;
  // These two are followed by the digest of the content.
  std::string GetCommitsPrefix() const { return prefix_ + "commits-"; }
  std::string GetManifestPrefix() const { return prefix_ + "manifest-"; }
  // An empty object that marks this version of `object` as suspect.
  std::string GetDamageKey(const ObjectInfo& object) const;
  // An empty object: checkpoint.archive_command has run for the step.
  std::string GetCommandKey() const { return prefix_ + "command-done"; }
  const std::string& prefix() const { return prefix_; }

 private:
  std::string prefix_;
};

// Calls `read` until it throws no DamageError, a few times: bytes can also change in transit.
void RetryDamagedRead(const std::function<void()>& read);

// Returns the content of an object whose key ends with the content's digest. Throws DamageError,
// or ObjectMismatchError if the object is absent.
Bytes ReadNamedObject(ObjectStore& store, const std::string& key);
// Stores `content` under `prefix` and its digest, and reads it back. Returns the digest.
Digest PutNamedObject(ObjectStore& store, const std::string& prefix, ByteSpan content);

template <typename Record>
Record ReadNamedRecord(ObjectStore& store, const std::string& key) {
  return Deserialize<Record>(ReadNamedObject(store, key), key);
}

// Passes a state to `visit_block` in order, in blocks of bounded size. The last block is passed
// only if the digest is right; a retry begins again at offset 0. Throws like ReadNamedObject.
using StateBlockVisitor = std::function<void(uint64_t offset, const SharedBytes& block)>;
void ReadStateObject(ObjectStore& store, const std::string& key, const CheckpointHeader& header,
                     const StateBlockVisitor& visit_block);

}  // namespace farpipe
