#include "protocol/replica/segmented_update.h"

#include <algorithm>

#include "stage/stage_update.h"

namespace farpipe {
namespace {

bool AreSameBuffer(const SharedBytes& left, const SharedBytes& right) {
  return left.span().data() == right.span().data();
}

bool AreSameSums(const EncodedSums& left, const EncodedSums& right) {
  return std::ranges::equal(left, right, [](const auto& left_entry, const auto& right_entry) {
    return AreSameBuffer(left_entry.second, right_entry.second);
  });
}

}  // namespace

struct SegmentedUpdate::Work {
  StatePtr parent;
  SharedBytes feedback;
  std::vector<EncodedSums> totals;  // Of the applied segments.
  std::shared_ptr<StageUpdate> update;
};

size_t SegmentedUpdate::GetSegmentCount() const {
  return context_.engine->context().sum_layout->GetSegmentCount();
}

void SegmentedUpdate::DropIfStale(const Reduction* reduction) {
  if (work_ == nullptr) return;
  bool is_current = reduction != nullptr && states_.GetNewestStep() &&
                    states_.Find(*states_.GetNewestStep()) == work_->parent &&
                    AreSameBuffer(reduction->GetFeedback(), work_->feedback);
  for (size_t index = 0; is_current && index < work_->totals.size(); ++index) {
    is_current = AreSameSums(reduction->GetSegmentTotal(index), work_->totals[index]);
  }
  if (!is_current) Drop();
}

bool SegmentedUpdate::Drop() { return std::exchange(work_, nullptr) != nullptr; }

bool SegmentedUpdate::IsApplicable() const {
  return GetSegmentCount() > 1 && failed_step_ != *states_.GetNewestStep() + 1;
}

std::optional<ComputeJob> SegmentedUpdate::CreateJob(Reduction& reduction,
                                                     bool applies_one_segment) {
  const Step step = *states_.GetNewestStep() + 1;
  const size_t begin = work_ != nullptr ? work_->totals.size() : 0;
  if (reduction.CountCompleteSegments() <= begin) return std::nullopt;
  // Until the total is complete, other replicas may be waiting for this one's next merge.
  const size_t end =
      applies_one_segment || begin == 0 || !reduction.IsComplete() ? begin + 1 : GetSegmentCount();
  Work next = work_ != nullptr ? *work_ : Work{states_.Find(step - 1), reduction.GetFeedback()};
  for (size_t index = begin; index < end; ++index) {
    next.totals.push_back(reduction.GetSegmentTotal(index));
  }
  const bool is_last = end == GetSegmentCount();
  const auto run = [this, engine = context_.engine, next, begin, is_last,
                    total = is_last ? reduction.GetTotal()
                                    : EncodedSums()](ThreadPool& pool) -> Completion {
    auto work = std::make_shared<Work>(next);
    // Refuses segments that were summed from different gradients.
    if (is_last) ListSumBytes(total);
    for (size_t index = begin; index < work->totals.size(); ++index) {
      const SumShard segment = engine->context().sum_layout->GetSegment(index);
      const std::vector<SharedBytes> sums = ListSumBytes(work->totals[index]);
      if (index > 0) {
        work->update->DecodeSegment(segment, sums, pool);
        continue;
      }
      work->update = std::make_shared<StageUpdate>(engine->context(), work->parent, sums,
                                                   work->feedback, pool, segment);
    }
    work->update->UpdateParameters(pool);
    if (!is_last) return [this, work] { work_ = work; };
    const StatePtr state = std::move(*work->update).Finish();
    const UpdateSources sources{work->parent, total, work->feedback};
    return [this, state, sources, inputs = sources.DescribeInputs(*state)] {
      Drop();
      states_.AddUpdatedState(state, sources, inputs);
    };
  };
  const auto on_failure = [this, &reduction, step](bool was_refused) {
    Drop();
    if (was_refused) return reduction.DiscardInputs();
    failed_step_ = step;
  };
  return ComputeJob{.label = {.name = "update",
                              .step = step,
                              .update_part = begin == 0 ? UpdatePart::kFirstSegment
                                             : is_last  ? UpdatePart::kLastSegment
                                                        : UpdatePart::kMiddleSegment,
                              .update_share = static_cast<double>(end - begin) /
                                              static_cast<double>(GetSegmentCount())},
                    .run = run,
                    .on_failure = on_failure};
}

}  // namespace farpipe
