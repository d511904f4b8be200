#include "protocol/replica/reduction.h"

#include "codec/envelope.h"
#include "codec/errors.h"
#include "protocol/commit/provenance.h"
#include "stage/stage_context.h"
#include "stage/sum_encoding.h"

namespace farpipe {

Reduction::Reduction(ReplicaContext& context, Step step) : context_(context), step_(step) {
  const SumLayout& layout = *context.engine->context().sum_layout;
  for (size_t index = 0; index < layout.GetSegmentCount(); ++index) {
    segments_.emplace_back(context, step, layout.GetSegment(index));
  }
}

void Reduction::SetAssignment(const ReductionAssignment& assignment) {
  for (SegmentReduction& segment : segments_) segment.SetAssignment(assignment);
}

void Reduction::ObserveDemand(const std::set<ObjectKey>& demand) {
  const auto is_awaited = [&](const SegmentReduction& segment) {
    return segment.LacksDemandedSubtree(demand);
  };
  is_blocking_tree_ = IsComplete() && std::ranges::any_of(segments_, is_awaited);
}

size_t Reduction::CountCompleteSegments() const {
  if (!context_.IsLastStage() && feedback_.empty()) return 0;
  const auto lacks_total = [](const SegmentReduction& segment) { return segment.total().empty(); };
  return std::ranges::find_if(segments_, lacks_total) - segments_.begin();
}

uint64_t Reduction::GetPlanVersion() const {
  const uint64_t version = segments_.front().total_version();
  const auto has_version = [&](const SegmentReduction& segment) {
    return segment.total_version() == version;
  };
  return std::ranges::all_of(segments_, has_version) ? version : 0;
}

EncodedSums Reduction::GetTotal() const {
  EncodedSums total;
  for (const SegmentReduction& segment : segments_) {
    total.insert(segment.total().begin(), segment.total().end());
  }
  return total;
}

void Reduction::AddRequests(bool can_start, ObjectSources& requests) const {
  if (IsComplete()) return;
  if (!context_.IsLastStage() && feedback_.empty()) {
    AddRequest(requests, GetFeedbackKey(), segments_.front().assignment().feedback_source);
  }
  for (const SegmentReduction& segment : segments_) segment.AddRequests(can_start, requests);
}

void Reduction::OnObject(const ReceivedObject& object) {
  const bool is_feedback = object.key.kind == ObjectKind::kFeedback;
  // A replica serves objects that it may never decode, so a damaged one must not be stored. It
  // stays missing, and is requested again.
  try {
    is_feedback ? VerifyEnvelopeChecksum(object.bytes.span())
                : VerifySumChecksum(SplitProvenance(object.bytes).sum.span());
  } catch (const ChecksumError& error) {
    return context_.node.RecordEvent({.kind = EventKind::kRefuse,
                                      .stage = context_.stage,
                                      .step = step_,
                                      .detail = error.what()});
  }
  if (is_feedback) {
    feedback_ = object.bytes;
  } else if (HasSegment(object.key)) {
    segments_[object.key.shard.segment_index].OnSum(object);
  }
}

SharedBytes Reduction::FindObject(const ObjectKey& key) const {
  if (key.kind == ObjectKind::kFeedback) return feedback_;
  return HasSegment(key) ? segments_[key.shard.segment_index].FindSum(key) : SharedBytes();
}

void Reduction::OnRefusal(const ObjectKey& key) {
  if (HasSegment(key)) segments_[key.shard.segment_index].OnRefusal(key);
}

void Reduction::DiscardInputs() {
  for (SegmentReduction& segment : segments_) segment.DiscardSums();
  feedback_ = {};
  context_.receiver.MarkRefused(GetFeedbackKey());
}

void Reduction::DropPartialSums() {
  for (SegmentReduction& segment : segments_) segment.DropPartialSums();
}

std::optional<ComputeJob> Reduction::CreateJob(const std::optional<OwnSum>& own_sum,
                                               const std::set<ObjectKey>& demand) {
  const bool is_complete = IsComplete();
  for (SegmentReduction& segment : segments_) {
    std::optional<ComputeJob> job =
        segment.CreateJob(own_sum, demand, is_complete, [this](bool) { DiscardInputs(); });
    if (!job) continue;
    job->label.update_share = 1.0 / static_cast<double>(segments_.size());
    return job;
  }
  return std::nullopt;
}

}  // namespace farpipe
