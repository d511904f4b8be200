#pragma once

// CPUs with one instruction set differ in which of two kernels with identical bits is faster.

namespace farpipe {

enum class Tuning {
  // Two vector pipes, both of which multiply. VDPBF16PS is slower than two FMA instructions.
  kIntel,
  // Four vector pipes, of which two multiply. VDPBF16PS is as fast as one FMA instruction.
  kAmd,
};

// The tuning of all kernels in this process: that of the CPU's vendor, unless a ScopedTuning
// exists.
Tuning GetTuning();

// Switches the tuning until destroyed. Every tuning works on every CPU.
class ScopedTuning {
 public:
  explicit ScopedTuning(Tuning tuning);
  ~ScopedTuning();
  ScopedTuning(const ScopedTuning&) = delete;
  ScopedTuning& operator=(const ScopedTuning&) = delete;

 private:
  Tuning previous_;
};

}  // namespace farpipe
