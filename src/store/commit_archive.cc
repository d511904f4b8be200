#include "store/commit_archive.h"

#include <cmath>
#include <limits>

namespace farpipe {

void CommitArchive::AddRecord(const CommitRecord& record) {
  const int64_t step = record.step.value();
  if (step < 1) return;
  if (step > std::ssize(entries_)) entries_.resize(step);
  entries_[step - 1] = {record.parent_digest, record.loss,
                        record.validation_loss.value_or(std::numeric_limits<double>::quiet_NaN())};
}

std::optional<CommitRecord> CommitArchive::FindRecord(Step step) const {
  if (step < Step(1) || step.value() > std::ssize(entries_)) return std::nullopt;
  const Entry& entry = entries_[step.value() - 1];
  if (entry.parent_digest == Digest()) return std::nullopt;
  CommitRecord record{.step = step, .parent_digest = entry.parent_digest, .loss = entry.loss};
  if (!std::isnan(entry.validation_loss)) record.validation_loss = entry.validation_loss;
  return record;
}

}  // namespace farpipe
