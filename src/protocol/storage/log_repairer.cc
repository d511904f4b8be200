#include "protocol/storage/log_repairer.h"

#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kRequestInterval = milliseconds(200);
constexpr int kMaxDelayDoublingCount = 6;

}  // namespace

Step LogRepairer::SkipGap(Step step) const {
  while (missing_steps_.contains(step)) ++step;
  return step;
}

void LogRepairer::DetectGap(Step first_step, Step end_step) {
  if (first_step >= end_step || std::exchange(is_detecting_, true)) return;
  disk_.Submit(
      [this, first_step, end_step](Store& store) -> Completion {
        return [this, first_step, directory = store.reader().GetCommitDirectory(),
                intact_step = store.reader().FindIntactStep(first_step, end_step)] {
          is_detecting_ = false;
          if (intact_step == first_step) return;
          for (Step step = first_step; step < intact_step; ++step) AddMissingStep(step);
          context_.RecordWarning(fmt::format("{} has no intact record of steps {} to {}",
                                             directory.string(), first_step, intact_step - 1));
        };
      },
      [this](const std::string& error) {
        is_detecting_ = false;
        context_.RecordWarning(error);
      });
}

void LogRepairer::RereadGaps() {
  std::map<Step, int64_t> step_counts;  // By the first step of each gap.
  for (auto step = missing_steps_.begin(); step != missing_steps_.end();) {
    const Step end_step = SkipGap(*step);
    step_counts[*step] = end_step - *step;
    step = missing_steps_.lower_bound(end_step);
  }
  is_restoring_ = true;
  disk_.Submit(
      [this, step_counts](Store& store) -> Completion {
        std::vector<CommitRecord> records;
        for (const auto& [first_step, count] : step_counts) {
          std::ranges::move(store.ReadCommits(first_step, count), std::back_inserter(records));
        }
        return [this, records = std::move(records)] { FinishRepair(records); };
      },
      [this](const std::string& /*error*/) { is_restoring_ = false; });
}

void LogRepairer::FinishRepair(const std::vector<CommitRecord>& records) {
  is_restoring_ = false;
  for (const CommitRecord& record : records) {
    missing_steps_.erase(record.step);
    on_repaired_(record);
  }
}

void LogRepairer::OnRecords(const std::vector<CommitRecord>& records) {
  std::vector<CommitRecord> missing;
  for (const CommitRecord& record : records) {
    if (missing_steps_.contains(record.step) &&
        (missing.empty() || missing.back().step < record.step)) {
      missing.push_back(record);
    }
  }
  if (missing.empty() || is_restoring_) return;
  is_restoring_ = true;
  disk_.Submit(
      [this, missing = std::move(missing)](Store& store) -> Completion {
        store.RestoreCommits(missing);
        return [this, missing] {
          FinishRepair(missing);
          next_step_ = missing.back().step;
          pass_count_ = 0;
          next_request_time_ = Time::min();
        };
      },
      [this](const std::string& error) {
        is_restoring_ = false;
        context_.RecordWarning(error);
      });
}

void LogRepairer::RequestRecords() {
  if (missing_steps_.empty() || is_restoring_ || context_.now < next_request_time_) return;
  if (!std::exchange(has_reread_gaps_, true)) return RereadGaps();
  const auto& peers = overlay_.ListFloodPeers();
  const auto step = missing_steps_.lower_bound(next_step_);
  if (step != missing_steps_.end() && peer_index_ < peers.size()) {
    overlay_.Send(*std::next(peers.begin(), static_cast<ptrdiff_t>(peer_index_)),
                  CommitRequest{*step});
    next_step_ = SkipGap(*step);
    next_request_time_ = context_.now + kRequestInterval;
    return;
  }
  next_step_ = Step(0);
  if (++peer_index_ < peers.size()) return;
  peer_index_ = 0;
  RereadGaps();
  next_request_time_ = context_.now + seconds(1 << std::min(pass_count_++, kMaxDelayDoublingCount));
}

}  // namespace farpipe
