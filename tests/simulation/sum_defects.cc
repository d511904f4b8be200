// The linker redirects the product's calls of AddSumBlock and EncodeSumBlock to this file.

#include "simulation/sum_defects.h"

#include <algorithm>

#include "stage/sum_block_coding.h"

namespace farpipe::simulation {

decltype(AddSumBlock) AddCorrectSumBlock asm("__real_" FARPIPE_ADD_SYMBOL);
decltype(AddSumBlock) AddDefectiveSumBlock asm("__wrap_" FARPIPE_ADD_SYMBOL);
decltype(EncodeSumBlock) EncodeCorrectSumBlock asm("__real_" FARPIPE_ENCODE_SYMBOL);
decltype(EncodeSumBlock) EncodeDefectiveSumBlock asm("__wrap_" FARPIPE_ENCODE_SYMBOL);

namespace {

// Large enough to change the state.
constexpr int64_t kValueError = int64_t{1} << 40;

// That of the machine whose job is running. A simulated job has no other thread.
thread_local std::optional<SumDefect> current_defect;

}  // namespace

void AddDefectiveSumBlock(const SumLayout& layout, size_t block, ByteSpan bytes,
                          std::span<int64_t> values) {
  const auto is_nonzero = [](int64_t value) { return value != 0; };
  const bool is_wrong =
      current_defect == SumDefect::kDecoding ||
      (current_defect == SumDefect::kAddition && std::ranges::any_of(values, is_nonzero));
  AddCorrectSumBlock(layout, block, bytes, values);
  if (is_wrong && !values.empty()) values.front() += kValueError;
}

Bytes EncodeDefectiveSumBlock(const SumLayout& layout, size_t block,
                              std::span<const int64_t> values, bool compact) {
  if (current_defect != SumDefect::kEncoding || values.empty()) {
    return EncodeCorrectSumBlock(layout, block, values, compact);
  }
  std::vector<int64_t> wrong_values(values.begin(), values.end());
  wrong_values.front() += kValueError;
  return EncodeCorrectSumBlock(layout, block, wrong_values, compact);
}

void InjectSumDefect(Machine& machine, SumDefect defect) {
  machine.run_job = [defect](const std::function<Completion()>& job) {
    current_defect = defect;
    Completion completion = job();
    current_defect.reset();
    return completion;
  };
}

}  // namespace farpipe::simulation
