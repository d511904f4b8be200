#include "audit/result_usage.h"

#include <algorithm>

namespace farpipe {

void ResultUsage::AddEvent(const std::string& worker, const Event& event) {
  if (event.kind == EventKind::kStart || !process_indices_.contains(worker)) {
    process_indices_[worker] = process_workers_.size();
    process_workers_.push_back(worker);
  }
  const size_t index = process_indices_.at(worker);
  if (event.kind == EventKind::kUpdate) {
    parts_[{event.step, event.stage, event.epoch}].insert(event.parts.begin(), event.parts.end());
  } else if (event.kind == EventKind::kAdd || event.kind == EventKind::kEncode ||
             event.kind == EventKind::kDecode) {
    const TaskKey task{event.step, event.stage, event.microbatch,
                       event.kind == EventKind::kAdd ? std::nullopt : event.message_kind};
    results_[{task, event.epoch}].push_back({index, event.kind, *event.digest});
  }
}

// An update names the microbatches of each sum. Only a process that added all of them can have
// supplied that sum.
bool ResultUsage::MayBeUsed(const TaskKey& task, Digest epoch, const Result& result) const {
  if (result.kind != EventKind::kAdd) return result.kind == EventKind::kDecode;
  const Step step = std::get<Step>(task);
  const Stage stage = std::get<Stage>(task);
  const auto has_added = [&](Microbatch microbatch) {
    const auto found = results_.find({{step, stage, microbatch, std::nullopt}, epoch});
    return found != results_.end() &&
           std::ranges::count(found->second, result.process_index, &Result::process_index) > 0;
  };
  const auto parts = parts_.find({step, stage, epoch});
  return parts != parts_.end() &&
         std::ranges::any_of(parts->second, [&](const MicrobatchSet& part) {
           return part.Contains(*std::get<std::optional<Microbatch>>(task)) &&
                  std::ranges::all_of(part.ListMembers(), has_added);
         });
}

std::optional<ResultUsage::Dissent> ResultUsage::FindUnusedDissenter(
    const TaskKey& task, Digest epoch,
    const std::function<bool(const std::string&)>& is_excluded) const {
  const std::vector<Result>& results = results_.at({task, epoch});
  std::set<Digest> used_digests;
  for (const Result& result : results) {
    if (MayBeUsed(task, epoch, result)) used_digests.insert(result.digest);
  }
  std::set<std::string> authors;
  std::set<std::string> dissenters;
  for (const Result& result : results) {
    const std::string& worker = process_workers_[result.process_index];
    if (!used_digests.contains(result.digest)) {
      dissenters.insert(worker);
    } else if (result.kind != EventKind::kDecode) {
      authors.insert(worker);
    }
  }
  if (used_digests.size() != 1 || dissenters.size() != 1 ||
      std::ranges::any_of(authors, is_excluded)) {
    return std::nullopt;
  }
  return Dissent{*dissenters.begin(), *used_digests.begin()};
}

}  // namespace farpipe
