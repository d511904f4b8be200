#include "fork/fork_plan.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "data/tokenizer_record.h"
#include "fork/fork_definition.h"
#include "fork/history_limits.h"
#include "fork/stored_mixtures.h"
#include "stage/run_inputs.h"

namespace farpipe {
namespace {

// Throws Error unless `run` names the current run of `history`, or one of its ancestors.
void CheckRunIsInLineage(const RunHistory& history, const std::string& run) {
  const int run_index = FindRunIndex(history, run);
  int index = GetCurrentRunIndex(history);
  while (index > run_index) index = history.at(index).parent_index;
  if (index != run_index) throw Error("--run {} is abandoned, so it needs --fork-at", run);
}

}  // namespace

RunCommit SelectForkCommit(const ForkRequest& request, const StepCatalog& catalog, Step last_step) {
  if (last_step == Step(0)) throw Error("the run has no commit yet, so it cannot be forked");
  const Step step = request.step.value_or(last_step);
  try {
    return catalog.SelectCommit(
        step, request.step ? request.run : std::to_string(GetCurrentRunIndex(catalog.history())));
  } catch (const Error& error) {
    throw Error("cannot fork at step {}: {}; the last commit is step {}", step, error.what(),
                last_step);
  }
}

void CheckLogHasLastStep(const PinInventory& inventory, Step last_step) {
  const std::set<StepId> steps = ListUnloggedSteps(inventory);
  if (steps.empty()) return;
  throw Error(
      "the commit log ends at step {0}, but the run has checkpoints of step {1}, as after an older "
      "backup was copied over it. Start the run until it has committed that step, or abandon it "
      "with --fork-at {0}",
      last_step, steps.rbegin()->step);
}

void RecordExpiringSteps(const PinInventory& inventory, bool includes_uncommitted,
                         ForkResult& result) {
  result.expiring = ListExpiringSteps(inventory, result.history, includes_uncommitted);
  result.history.back().listed_steps = result.expiring.steps;
}

std::string DescribeUnlistedCommits(const PinInventory& inventory, Step known_step,
                                    const ForkResult& result) {
  const int run_index = GetCurrentRunIndex(result.history) - 1;
  const auto last_commit = inventory.commit_steps.find(run_index);
  if (last_commit == inventory.commit_steps.end() || last_commit->second <= known_step) return "";
  return fmt::format(
      "Run {} committed steps {} to {} before its workers switched. The fork abandons them, and "
      "their checkpoints stay until it has passed them.\n",
      run_index, known_step + 1, last_commit->second);
}

ForkPlan::ForkPlan(const ForkRequest& request, RunHistory history, const RunCommit& commit)
    : request_(request), history_(std::move(history)) {
  if (!request.step && !request.run.empty()) CheckRunIsInLineage(history_, request.run);
  const int parent_index = FindComputingRun(history_, commit.run_index, commit.record.step);
  // A fork at the last commit abandons nothing, even if the current run has no commit of its own.
  const int base_index = request.step ? parent_index : GetCurrentRunIndex(history_);
  const auto add_mixture = [&] {
    AddMixtureFromData(request.record_directory, request.file_config.data, parent_index, history_);
  };
  if (!history_[parent_index].data_digest) add_mixture();
  changes_ = SelectForkChanges(request, history_, base_index);
  if (!HasData(history_[parent_index], changes_.data.digest)) add_mixture();
}

void ForkPlan::AppendFork(const RunCommit& commit, Step last_step, ForkResult& result) const {
  const RunRecord fork = CreateFork(history_, commit, changes_);
  result.history = history_;
  result.notes = changes_.notes;
  result.data_description = changes_.data_description;
  result.is_repeated = IsRepeated(fork, last_step);
  if (result.is_repeated) return;
  CheckAbandonedChanges(fork);
  result.history.push_back(fork);
  result.history.back().listed_steps = result.expiring.steps;
  CheckHistoryLimits(result.history);
}

std::optional<std::vector<int>> ForkPlan::FindNewLayers(int run_index) const {
  const std::vector<int>& layers = changes_.config.definition.model.layers_per_stage;
  if (!changes_.config.given_settings.contains("model.layers_per_stage") ||
      layers == ParseDefinition(history_.at(run_index).definition).model.layers_per_stage) {
    return std::nullopt;
  }
  return layers;
}

void ForkPlan::AddMovedRun(RunRecord run) {
  // The base's data positions belong to the commit that the move replaces.
  if (const Step step = history_.at(changes_.base_index).fork_step; step > run.fork_step) {
    throw Error(
        "the current fork has no commit of its own yet; to change model.layers_per_stage, start it "
        "first, or pass --fork-at {}",
        step);
  }
  history_.push_back(std::move(run));
}

std::vector<TokenFileList> ForkPlan::GetFileLists() const {
  std::vector<TokenFileList> lists = {changes_.data.base_file_list, changes_.data.file_list};
  std::erase_if(lists, [](const TokenFileList& list) { return list.sources.empty(); });
  return lists;
}

void ForkPlan::WriteFileLists(const std::filesystem::path& directory) const {
  for (const TokenFileList& list : GetFileLists()) WriteTokenFileList(directory, list);
}

void ForkPlan::WriteChatTemplate(const std::filesystem::path& directory,
                                 const RunHistory& history) const {
  if (changes_.adds_chat_template)
    UpdateTokenizerRecord(directory, GetLineage(history), &tokenizer());
}

// A release may derive other values from a change than an earlier one, such as AdamW's precision,
// and then another ID.
bool ForkPlan::IsSameFork(const RunRecord& fork, const RunRecord& run) const {
  if (run.run_id == fork.run_id) return true;
  const RunRecord& parent = history_.at(fork.parent_index);
  if (!run.is_legacy_fork || run.fork_step != fork.fork_step || !HasSameData(run, fork) ||
      history_.at(run.parent_index).run_id != parent.run_id) {
    return false;
  }
  return std::ranges::all_of(ListDifferentSettings(fork, run), [&](const std::string& line) {
    const std::string name = GetSettingName(line);
    return !changes_.config.given_settings.contains(name) && line != FormatRunSetting(parent, name);
  });
}

bool ForkPlan::IsRepeated(const RunRecord& fork, Step last_step) const {
  const RunRecord& current = history_.back();
  // Without a commit of its own, there is nothing that --force could roll back.
  if (fork.run_id == current.run_id && last_step <= fork.fork_step) {
    if (fork.data_overrides == current.data_overrides) return true;
    throw Error(
        "this fork differs from the current one only in [data] entries that select no tokens, such "
        "as a pattern with a weight of 0, so both would be one run. Change another setting too, or "
        "fork after its first commit");
  }
  if (request_.is_forced) return false;
  if (!request_.step) {
    return history_.size() > 1 && HasSameData(current, fork) &&
           fork.data_overrides == current.data_overrides &&
           ListDifferentSettings(fork, current).empty() &&
           !ParseDefinition(current.definition).HasRetiredInt8();
  }
  const auto run = std::find_if(history_.rbegin(), history_.rend(),
                                [&](const RunRecord& other) { return IsSameFork(fork, other); });
  if (run == history_.rend()) return false;
  throw Error(
      "this fork at step {} has taken effect before, as run {}{}, so nothing was changed. To roll "
      "back from step {} and compute its steps again, add --force",
      fork.fork_step, run->run_id.ToHex(),
      run->run_id == current.run_id ? ", which is the current run" : "", last_step);
}

// Neither default is safe: an abandoned change may have caused the rollback, or may still be
// needed.
void ForkPlan::CheckAbandonedChanges(const RunRecord& fork) const {
  const RunRecord& base = history_.at(changes_.base_index);
  const RunRecord& current = history_.back();
  std::vector<std::string> changes;
  std::vector<std::string> overrides = request_.overrides;
  for (const std::string& line : ListDifferentSettings(base, current)) {
    const std::string name = GetSettingName(line);
    const std::string current_line = FormatRunSetting(current, name);
    if (changes_.config.given_settings.contains(name) ||
        FormatRunSetting(fork, name) == current_line) {
      continue;
    }
    changes.push_back(fmt::format("{} (now {})", line, current_line.substr(name.size() + 3)));
    overrides.push_back(line);
  }
  for (const auto& [line, current_line] : changes_.reverted_data_settings) {
    changes.push_back(
        fmt::format("{} (now {})", line, current_line.substr(GetSettingName(line).size() + 3)));
    overrides.push_back(line);
  }
  ForkTarget arguments = request_.target;
  if (changes_.config.data.train.empty() && !request_.takes_parent_data &&
      !HasSameData(base, current)) {
    changes.push_back(fmt::format("other data (now {})", fmt::join(current.data_overrides, ", ")));
    arguments.emplace_back(kParentDataOption);
  }
  if (changes.empty()) return;
  throw Error(
      "a fork at step {0} abandons forks that changed settings, so --set must give a value for "
      "each. "
      "Step {0} was computed with {1}. To return to these values, run this:\n  {2}",
      fork.fork_step, fmt::join(changes, ", "),
      FormatForkCommand(arguments, fork.fork_step, overrides));
}

}  // namespace farpipe
