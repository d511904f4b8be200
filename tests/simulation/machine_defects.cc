// The linker redirects the product's calls of AddRounded, AssembleCommitRecord and ComputeDirection
// to this file.

#include "simulation/machine_defects.h"

#include "simulation/sum_defects.h"
#include "stage/matrix_direction.h"
#include "stage/state_info.h"
#include "stage/sum_kernels.h"

namespace farpipe::simulation {

decltype(AddRounded) AddCorrectRounded asm("__real_" FARPIPE_ACCUMULATE_SYMBOL);
decltype(AddRounded) AddDefectiveRounded asm("__wrap_" FARPIPE_ACCUMULATE_SYMBOL);
decltype(AssembleCommitRecord) AssembleCorrectRecord asm("__real_" FARPIPE_ASSEMBLE_SYMBOL);
decltype(AssembleCommitRecord) AssembleDefectiveRecord asm("__wrap_" FARPIPE_ASSEMBLE_SYMBOL);
decltype(ComputeDirection) ComputeCorrectDirection asm("__real_" FARPIPE_DIRECTION_SYMBOL);
decltype(ComputeDirection) ComputeDefectiveDirection asm("__wrap_" FARPIPE_DIRECTION_SYMBOL);

namespace {

// That of the machine whose job or round is running.
thread_local std::optional<MachineDefect> current_defect;

// A Violation that ends a seed must not leave its defect to the thread's next seed.
class DefectScope {
 public:
  explicit DefectScope(MachineDefect defect) { current_defect = defect; }
  DefectScope(const DefectScope&) = delete;
  DefectScope& operator=(const DefectScope&) = delete;
  ~DefectScope() { current_defect.reset(); }
};

void InjectWrongRounding(Machine& machine, std::string_view job_name) {
  machine.before_task = [job_name](const JobLabel& label) {
    if (label.name == job_name) std::fesetround(FE_TOWARDZERO);
  };
}

// Runs before each job of a machine that has a defect of divided updates.
void ApplyUpdateDefect(MachineDefect defect, const JobLabel& label) {
  const UpdatePart part = label.update_part;
  const bool is_general = defect == MachineDefect::kOrthogonalization;
  const bool has_wrong_direction =
      (part == UpdatePart::kDirection && (is_general || defect == MachineDefect::kDirection)) ||
      (part == UpdatePart::kAudit && (is_general || defect == MachineDefect::kUpdateAudit));
  current_defect = has_wrong_direction ? std::optional(MachineDefect::kDirection) : std::nullopt;
  if ((part == UpdatePart::kApplication && defect == MachineDefect::kApplication) ||
      ((part == UpdatePart::kNone || part >= UpdatePart::kFirstSegment) && is_general &&
       label.name == std::string_view("update"))) {
    std::fesetround(FE_TOWARDZERO);
  }
}

}  // namespace

// The result is plausible, and names the correct input.
SharedBytes ComputeDefectiveDirection(const OptimizerSettings& settings, const MatrixInput& input,
                                      ThreadPool& pool) {
  if (current_defect != MachineDefect::kDirection)
    return ComputeCorrectDirection(settings, input, pool);
  std::vector<float> values(input.values.data, input.values.GetRow(input.values.row_count));
  std::ranges::reverse(values);
  return ComputeCorrectDirection(
      settings,
      {nullptr, {values.data(), input.values.row_count, input.values.column_count}, input.digest},
      pool);
}

void AddDefectiveRounded(const int16_t* rounded, int shift, int sign, std::span<int64_t> sums) {
  AddCorrectRounded(rounded, shift, sign, sums);
  if (current_defect == MachineDefect::kAccumulation && !sums.empty()) {
    sums.front() ^= int64_t{1} << 44;
  }
}

CommitRecord AssembleDefectiveRecord(const CommitRecord* parent,
                                     const std::vector<StateInfo>& states,
                                     std::optional<double> validation_loss) {
  CommitRecord record = AssembleCorrectRecord(parent, states, validation_loss);
  if (current_defect == MachineDefect::kRecord) record.loss = std::nextafter(record.loss, 0);
  return record;
}

void InjectMachineDefect(Machine& machine, MachineDefect defect) {
  const auto call_with_defect = [defect](const auto& function) {
    const DefectScope scope(defect);
    return function();
  };
  switch (defect) {
    case MachineDefect::kRounding:
      machine.rounding_mode = FE_TOWARDZERO;
      return;
    case MachineDefect::kForward:
      return InjectWrongRounding(machine, "forward");
    case MachineDefect::kUpdate:
      return InjectWrongRounding(machine, "update");
    case MachineDefect::kValidation:
      return InjectWrongRounding(machine, "validation");
    case MachineDefect::kAccumulation:
      machine.run_job = call_with_defect;
      return;
    case MachineDefect::kSumAddition:
      return InjectSumDefect(machine, SumDefect::kAddition);
    case MachineDefect::kRecord:
      machine.run_round = call_with_defect;
      return;
    case MachineDefect::kDirection:
    case MachineDefect::kOrthogonalization:
    case MachineDefect::kUpdateAudit:
    case MachineDefect::kApplication:
      machine.run_job = call_with_defect;
      machine.before_task = std::bind_front(ApplyUpdateDefect, defect);
  }
}

}  // namespace farpipe::simulation
