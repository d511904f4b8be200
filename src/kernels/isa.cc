#include "kernels/isa.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>

#include "base/error.h"

namespace farpipe {
namespace {

constexpr std::array<std::string_view, 4> kIsaNames = {"avx2", "avx512", "avx512_vnni",
                                                       "avx512_bf16"};

// Each level requires the features of the Highway target that kernels/simd.h compiles it for.
Isa DetectFastestIsa() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma") ||
      !__builtin_cpu_supports("bmi2")) {
    throw Error("farpipe requires an x86-64 CPU with AVX2, FMA and BMI2");
  }
  if (!__builtin_cpu_supports("avx512vl") || !__builtin_cpu_supports("avx512dq") ||
      !__builtin_cpu_supports("avx512bw")) {
    return Isa::kAvx2;
  }
  if (!__builtin_cpu_supports("avx512vnni")) return Isa::kAvx512;
  if (!__builtin_cpu_supports("avx512bf16") || !__builtin_cpu_supports("avx512vbmi2") ||
      !__builtin_cpu_supports("avx512bitalg")) {
    return Isa::kAvx512Vnni;
  }
  return Isa::kAvx512Bf16;
}

Isa ReadIsaCap() {
  const char* name = std::getenv("FARPIPE_ISA");  // NOLINT(concurrency-mt-unsafe)
  if (name == nullptr || *name == '\0') return Isa::kAvx512Bf16;
  const auto* match = std::find(kIsaNames.begin(), kIsaNames.end(), name);
  if (match == kIsaNames.end()) {
    throw Error("FARPIPE_ISA must be avx2, avx512, avx512_vnni or avx512_bf16, got \"{}\"", name);
  }
  return static_cast<Isa>(match - kIsaNames.begin());
}

std::atomic<Isa>& GetSelectedIsa() {
  static std::atomic<Isa> selected = ListAvailableIsas().back();
  return selected;
}

}  // namespace

std::string_view GetIsaName(Isa isa) { return kIsaNames.at(static_cast<size_t>(isa)); }

std::vector<Isa> ListAvailableIsas() {
  const Isa fastest = std::min(DetectFastestIsa(), ReadIsaCap());
  std::vector<Isa> isas = {Isa::kAvx2, Isa::kAvx512, Isa::kAvx512Vnni, Isa::kAvx512Bf16};
  std::erase_if(isas, [&](Isa isa) { return isa > fastest; });
  return isas;
}

Isa GetIsa() { return GetSelectedIsa().load(std::memory_order_relaxed); }

void SetIsa(Isa isa) {
  FARPIPE_CHECK(isa <= DetectFastestIsa());
  GetSelectedIsa() = isa;
}

}  // namespace farpipe
