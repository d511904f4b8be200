#pragma once

#include <string_view>
#include <vector>

namespace farpipe {

// The instruction sets that kernels are compiled for, slowest first. All give identical bits.
enum class Isa { kAvx2, kAvx512, kAvx512Vnni, kAvx512Bf16 };

// Returns "avx2", "avx512", "avx512_vnni" or "avx512_bf16".
std::string_view GetIsaName(Isa isa);

// Returns the instruction sets that the CPU has and the environment variable FARPIPE_ISA allows,
// slowest first. Throws Error if FARPIPE_ISA is not a known name or the CPU lacks AVX2 or FMA.
std::vector<Isa> ListAvailableIsas();

// The instruction set of all kernels in this process: the last of ListAvailableIsas() until SetIsa
// is called. Programs call SelectVerifiedIsa (model/fingerprint.h) at start.
Isa GetIsa();
// `isa` must be supported by the CPU. Prepared weights and activations stay valid across a change.
void SetIsa(Isa isa);

// Switches the instruction set until destroyed.
class ScopedIsa {
 public:
  explicit ScopedIsa(Isa isa) { SetIsa(isa); }
  ~ScopedIsa() { SetIsa(previous_); }
  ScopedIsa(const ScopedIsa&) = delete;
  ScopedIsa& operator=(const ScopedIsa&) = delete;

 private:
  Isa previous_ = GetIsa();
};

}  // namespace farpipe
