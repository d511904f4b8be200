// GEMM against oneDNN, on one core. Run with OMP_NUM_THREADS=1.

#include <benchmark/benchmark.h>

#include <array>
#include <oneapi/dnnl/dnnl.hpp>

#include "kernels/gemm.h"
#include "kernels/peak_flops.h"
#include "kernels/random_matrix.h"
#include "report_flops.h"

namespace farpipe {
namespace {

// How the operands of output[m, n] = left[m, k] * right[k, n] are given.
enum class Layout {
  kPrepackedRight,  // Forward and input gradient: the weight is packed before the timed loop.
  kTransposedLeft,  // Weight gradient: both factors are packed in the timed loop.
};

struct Problem {
  Problem(const benchmark::State& state, Layout layout)
      : m(state.range(0)),
        k(state.range(1)),
        n(state.range(2)),
        left(layout == Layout::kTransposedLeft ? CreateRandomMatrix<Bf16>(k, m, 1)
                                               : CreateRandomMatrix<Bf16>(m, k, 1)),
        right(CreateRandomMatrix<Bf16>(k, n, 2)),
        output(m, n) {}

  double CountFlops() const { return 2 * static_cast<double>(m * k * n); }

  int64_t m, k, n;
  Matrix<Bf16> left;
  Matrix<Bf16> right;
  Matrix<float> output;
};

void RunFarpipe(benchmark::State& state, Layout layout) {
  Problem problem(state, layout);
  ThreadPool pool;
  const PackedMatrix packed(problem.right, pool);
  const auto multiply = [&] {
    if (layout == Layout::kPrepackedRight) {
      MultiplyBf16(problem.left, packed, problem.output.view(), pool);
    } else {
      MultiplyBf16(Transpose(problem.left), problem.right, problem.output.view(), pool);
    }
  };
  multiply();
  while (state.KeepRunning()) multiply();
  ReportFlops(state, problem.CountFlops());
}

void RunOnednn(benchmark::State& state, Layout layout) {
  using dnnl::memory;
  using Tag = memory::format_tag;
  Problem problem(state, layout);
  const bool is_prepacked = layout == Layout::kPrepackedRight;
  const dnnl::engine engine(dnnl::engine::kind::cpu, 0);
  dnnl::stream stream(engine);
  const memory left(
      {{problem.m, problem.k}, memory::data_type::bf16, is_prepacked ? Tag::ab : Tag::ba}, engine,
      problem.left.span().data());
  memory right({{problem.k, problem.n}, memory::data_type::bf16, Tag::ab}, engine,
               problem.right.span().data());
  const memory output({{problem.m, problem.n}, memory::data_type::f32, Tag::ab}, engine,
                      problem.output.span().data());
  const memory::desc weights({problem.k, problem.n}, memory::data_type::bf16,
                             is_prepacked ? Tag::any : Tag::ab);
#if DNNL_VERSION_MAJOR >= 3
  const dnnl::matmul::primitive_desc description(engine, left.get_desc(), weights,
                                                 output.get_desc());
#else
  const dnnl::matmul::primitive_desc description({left.get_desc(), weights, output.get_desc()},
                                                 engine);
#endif
  // In a Buffer, so that both libraries get huge pages.
  Buffer<char> packed_bytes(description.weights_desc().get_size());
  memory packed(description.weights_desc(), engine, packed_bytes.data());
  dnnl::reorder(right, packed).execute(stream, right, packed);
  const dnnl::matmul matmul(description);
  const auto multiply = [&] {
    matmul.execute(stream,
                   {{DNNL_ARG_SRC, left}, {DNNL_ARG_WEIGHTS, packed}, {DNNL_ARG_DST, output}});
    stream.wait();
  };
  multiply();
  while (state.KeepRunning()) multiply();
  ReportFlops(state, problem.CountFlops());
}

void RunFp32(benchmark::State& state) {
  const Matrix<float> left = CreateRandomMatrix(2048, 512, 1);
  const Matrix<float> right = CreateRandomMatrix(512, 168, 2);
  Matrix<float> output(2048, 168);
  ThreadPool pool;
  while (state.KeepRunning()) MultiplyFp32(left, right, output.view(), pool);
  ReportFlops(state, 2.0 * 2048 * 512 * 168);
}

void MeasurePeak(benchmark::State& state) {
  while (state.KeepRunning()) state.counters["flops"] = MeasurePeakFlops();
}

// [inputs, outputs] of the linear layers of the 20M and 1.3B models, with 2048 tokens.
constexpr std::array<std::pair<int, int>, 8> kWeightShapes = {{{512, 512},
                                                               {512, 640},
                                                               {640, 512},
                                                               {512, 4096},
                                                               {4096, 512},
                                                               {2048, 2048},
                                                               {2048, 5632},
                                                               {5632, 2048}}};

void AddForwardShapes(benchmark::internal::Benchmark* benchmark) {
  for (const auto& [inputs, outputs] : kWeightShapes) benchmark->Args({2048, inputs, outputs});
}

void AddWeightGradientShapes(benchmark::internal::Benchmark* benchmark) {
  for (const auto& [inputs, outputs] : kWeightShapes) benchmark->Args({outputs, 2048, inputs});
}

BENCHMARK(MeasurePeak)->Iterations(1);
BENCHMARK_CAPTURE(RunFarpipe, forward, Layout::kPrepackedRight)->Apply(AddForwardShapes);
BENCHMARK_CAPTURE(RunOnednn, forward, Layout::kPrepackedRight)->Apply(AddForwardShapes);
BENCHMARK_CAPTURE(RunFarpipe, weight_gradient, Layout::kTransposedLeft)
    ->Apply(AddWeightGradientShapes);
BENCHMARK_CAPTURE(RunOnednn, weight_gradient, Layout::kTransposedLeft)
    ->Apply(AddWeightGradientShapes);
BENCHMARK(RunFp32);

}  // namespace
}  // namespace farpipe
