#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "codec/codec_context.h"
#include "codec/token_means.h"
#include "kernels/matrix.h"

namespace farpipe {

// What the owner learns. A matrix that the layout does not use has no rows.
struct CodecParameters {
  Matrix<float> projector;  // hidden_size x rank, with orthonormal columns.
  Matrix<float> momentum;
  std::array<Matrix<float>, 2> covariances;  // Moving averages, in the projector's coordinates.
  std::array<Matrix<float>, 2> codebooks;
  TokenAverages token_averages;

  // Returns zero matrices of the layout's shapes.
  static CodecParameters CreateZero(const CodecContext& context);

  // Lists the matrices of a const or mutable CodecParameters, in the order in which they are saved.
  template <typename Self>
  static auto ListMatrices(Self& self) {
    return std::array{&self.projector,
                      &self.momentum,
                      &self.covariances[kForward],
                      &self.covariances[kBackward],
                      &self.codebooks[kForward],
                      &self.codebooks[kBackward],
                      &self.token_averages.frequencies,
                      &self.token_averages.tokens,
                      &self.token_averages.weights,
                      &self.token_averages.means};
  }
};

struct CodecStateContents {
  Step step;
  CodecParameters parameters;
  // Of steps max(step, 1) to step + 1 + update_delay. The version of `step` itself gives the
  // coordinates of that step's terms, which the next update applies.
  std::vector<CodecPtr> versions;
  std::vector<Matrix<float>> pending_terms;  // The owner's sums of `step`; none at step 0.
  std::map<std::string, double> metrics;
  bool is_converted = false;  // By a fork. Such a state has no pending terms, and is never stored.
};

class CodecState {
 public:
  // Throws Error if the projector is not orthonormal, so that no such state can be saved or used.
  CodecState(const CodecContext& context, CodecStateContents contents, ThreadPool& pool);

  const CodecStateContents& contents() const { return contents_; }
  ByteSpan bytes() const { return bytes_; }

 private:
  CodecStateContents contents_;
  Bytes bytes_;
};

// Reads the projector from the state of any run. Throws Error unless it has the shape of
// `projector`.
void ReadSavedProjector(ByteSpan state_bytes, Matrix<float>& projector);

}  // namespace farpipe
