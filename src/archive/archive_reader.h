#pragma once

#include <memory>
#include <optional>

#include "archive/archive_format.h"
#include "store/checkpoint_query.h"

namespace farpipe {

// Whether `location` is a bucket's URL, or a directory that holds an archive.
bool IsArchiveLocation(const std::string& location);

// A complete step: it has a manifest, and all objects that the manifest names.
struct ArchivedStep {
  StepId id;
  StepManifest manifest;
  // A restore has read one of its objects with a wrong digest. The cause may have been in transit.
  bool is_suspect = false;

  StepKeys GetKeys() const { return {manifest.history, id}; }
};

// An archive as of the last Refresh. It writes nothing, and a run may be uploading meanwhile.
// Reads throw DamageError for a damaged object, ObjectMismatchError for one that retention has
// deleted, and Error if the archive is unreachable. The const methods are thread-safe.
class ArchiveReader {
 public:
  // Neither sends a request. `location` is a directory or s3://BUCKET/PREFIX.
  explicit ArchiveReader(const std::string& location)
      : ArchiveReader(OpenObjectStore(location), location) {}
  ArchiveReader(std::shared_ptr<ObjectStore> store, std::string location)
      : store_(std::move(store)), location_(std::move(location)) {}

  // Lists the archive, and reads its history and manifests. Throws IncompatibilityError if it has
  // a newer format or conflicting runs, and DamageError if its newest run has no intact record.
  void Refresh();
  // The parts of Refresh, for a writer, which has the history and repairs its record.
  void ListObjects();
  void ReadHistory();
  void ReadManifests(const RunHistory& history);

  // Empty if the archive is. It has one run if that is not a fork.
  const RunHistory& history() const { return history_; }
  // The complete steps of all runs.
  const std::map<StepId, ArchivedStep>& steps() const { return steps_; }
  // Why a step with a manifest is not complete.
  const std::map<StepId, std::string>& damaged_steps() const { return damaged_steps_; }
  // Those of steps() that are not suspect.
  std::set<StepId> ListIntactSteps() const;
  PinSet ListPins() const;
  // Describes steps() as a state directory would, for a StepCatalog.
  CheckpointInventory CreateInventory() const;
  // Returns a complete step that has the state `info.digest`, or null.
  const ArchivedStep* FindStepOfState(const StateInfo& info) const;

  // Both verify the state. See ReadStateObject.
  void ReadState(const ArchivedStep& step, Stage stage, const StateBlockVisitor& visit_block) const;
  SharedBytes LoadState(const ArchivedStep& step, Stage stage) const;
  // Visits the commits from step 1 to `step` in chunks, and verifies their hash chain.
  void ReadCommits(const ArchivedStep& step,
                   const std::function<void(const std::vector<CommitRecord>&)>& visit_chunk) const;
  // Returns the tokenizers and the records of the data. Warns of a damaged object, and omits it.
  ArchivedInputs ReadInputs() const;

  // The listed objects whose keys start with `prefix`.
  std::vector<ObjectInfo> SelectObjects(const std::string& prefix) const;
  const ObjectInfo* FindObject(const std::string& key) const;
  // The run IDs that the listed records name, by index.
  const std::map<int, Digest>& run_ids() const { return run_ids_; }
  // The steps of `history` that have any listed object.
  std::set<StepId> ListStartedSteps(const RunHistory& history) const;

  ObjectStore& store() const { return *store_; }
  const std::string& location() const { return location_; }

 private:
  // Sets `step.is_suspect`. Throws DamageError unless the listing has all its objects.
  void CheckObjects(ArchivedStep& step) const;

  std::shared_ptr<ObjectStore> store_;
  std::string location_;
  std::map<std::string, ObjectInfo> objects_;
  std::map<int, Digest> run_ids_;
  RunHistory history_;
  std::map<StepId, ArchivedStep> steps_;
  std::map<StepId, std::string> damaged_steps_;
  std::map<std::string, StepManifest> manifests_;  // A cache, by key and version.
};

// Returns those of `steps` that are in the lineage of the last run of `history`.
std::set<Step> SelectLineageSteps(const std::set<StepId>& steps, const RunHistory& history);

// Durably adds `inputs` to an output directory or a state directory, which exists.
void WriteArchivedInputs(const std::filesystem::path& directory, const ArchivedInputs& inputs);

}  // namespace farpipe
