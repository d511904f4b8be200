// Compares the quantizers at equal bytes on one core: the error and the CPU time of a boundary.
//
//   codec_benchmark [HIDDEN_SIZE] [QUANTIZER]
//
// A stage in the middle of the pipeline plays each role once per microbatch, so the total is what
// it spends per microbatch. Times are the minimum over steps; the data is synthetic.

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <string>

#include "codec/quantizer.h"
#include "codec/test_boundary.h"

namespace farpipe {
namespace {

constexpr int kStepCount = 24;

class MinimumTimer {
 public:
  template <typename Function>
  void Measure(const std::string& name, const Function& function) {
    const auto start = std::chrono::steady_clock::now();
    function();
    const std::chrono::duration<double, std::milli> time = std::chrono::steady_clock::now() - start;
    double& minimum = minimum_ms_.try_emplace(name, time.count()).first->second;
    minimum = std::min(minimum, time.count());
  }
  double GetMilliseconds(const std::string& name) const { return minimum_ms_.at(name); }

 private:
  std::map<std::string, double> minimum_ms_;
};

void RunStep(TestBoundary& boundary, MinimumTimer& timer) {
  const BoundaryCodec& codec = boundary.codec;
  ThreadPool& pool = boundary.pool;
  const Matrix<float> hidden = boundary.DrawActivations();
  const Matrix<float> gradient = boundary.DrawGradient();
  CodecPtr version = boundary.GetVersion();
  Exchange exchange;
  timer.Measure("version", [&] {
    version = codec.DecodeVersion(boundary.step, GetCodecBytes(*version), boundary.pool);
  });
  timer.Measure("encode_forward", [&] {
    exchange.encoded = codec.EncodeActivations(version, MessageKind::kActivation, boundary.step,
                                               Microbatch(0), boundary.tokens, hidden.span(), pool);
  });
  timer.Measure("decode_forward", [&] {
    exchange.decoded =
        codec.DecodeActivations(version, MessageKind::kActivation, boundary.step, Microbatch(0),
                                exchange.encoded.message.span(), pool);
  });
  timer.Measure("encode_backward", [&] {
    exchange.gradient_message = codec.EncodeGradient(*exchange.decoded.pass, gradient.span(), pool);
  });
  timer.Measure("decode_backward", [&] {
    codec.DecodeGradient(*exchange.encoded.pass, exchange.gradient_message.span(), pool);
  });
  timer.Measure("terms", [&] {
    codec.ComputeOwnerTerms(*exchange.encoded.pass, pool);
    codec.ComputeReceiverTerms(*exchange.decoded.pass, pool);
  });
  timer.Measure("update", [&] { boundary.FinishStep(exchange, 0); });
}

void ReportQuantizer(const PipelineShape& shape, const BoundarySettings& settings) {
  TestBoundary boundary(shape, {.defaults = settings, .projector_row_interval = 8});
  MinimumTimer timer;
  for (int i = 0; i < kStepCount; ++i) RunStep(boundary, timer);
  const BoundaryLayout& layout = boundary.codec.layout();
  const auto& metrics = GetCodecMetrics(*boundary.state);
  fmt::print("| {:g}x | {} | {} | {:.2f} | {:.4f} | {:.4f} |", settings.ratio, settings.quantizer,
             layout.rank, layout.forward.bits, metrics.at("quantization_error"),
             metrics.at("gradient_quantization_error"));
  double total_ms = 0;
  for (const char* name :
       {"encode_forward", "decode_forward", "encode_backward", "decode_backward", "terms"}) {
    total_ms += timer.GetMilliseconds(name);
    fmt::print(" {:.1f} |", timer.GetMilliseconds(name));
  }
  fmt::print(" {:.1f} | {:.0f} | {:.0f} |\n", total_ms,
             timer.GetMilliseconds("update") - timer.GetMilliseconds("terms"),
             timer.GetMilliseconds("version"));
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) {
  const farpipe::PipelineShape shape{.stage_count = 2,
                                     .hidden_size = argc > 1 ? std::stoi(argv[1]) : 512,
                                     .vocab_size = 4096,
                                     .microbatch_count = 64,
                                     .microbatch_size = 1,
                                     .sequence_length = 2048};
  fmt::print(
      "| ratio | quantizer | rank | bits | error | gradient error | encode (ms) | decode | encode "
      "gradient | decode gradient | terms | total | update per step | load version |\n");
  for (const double ratio : {8, 32}) {
    for (const farpipe::QuantizerType& type : farpipe::ListQuantizerTypes()) {
      if (argc > 2 && type.name != argv[2]) continue;
      farpipe::ReportQuantizer(shape, {.ratio = ratio, .quantizer = std::string(type.name)});
    }
  }
}
