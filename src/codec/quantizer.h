#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/random.h"
#include "codec/byte_stream.h"
#include "codec/scale_dependence.h"
#include "kernels/bf16.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

struct QuantizerShape {
  size_t row_count = 0;
  size_t column_count = 0;
  double bits = 0;  // Per value, without side information.
  // Gradients are reconstructed without shrinkage: <decoded, original> = <original, original>.
  // Activations are reconstructed for the least squared error.
  bool is_gradient = false;
  bool diffuses_errors = false;  // For gradients: see RowPredictor::DiffuseErrors.
  bool has_unit_slope = false;   // For activations: see codec/context_gains.h.
  bool fills_zero_rows = false;  // For activations: see codec/zero_rows.h.
};

// Chooses the factor `scale` for the reconstruction of `row`, and replaces the reconstruction by
// the noise that remains. Returns the squared error.
float FitRowScale(const QuantizerShape& shape, std::span<const float> row,
                  std::span<float> reconstruction, Bf16& scale);

struct MatrixShape {
  size_t row_count = 0;
  size_t column_count = 0;
};

// What both ends know about one message.
struct QuantizerInputs {
  ConstMatrixView<float> codebook;
  Step step;  // Selects the slice of the codebook that the statistics cover.
  RandomStream random{0};
  std::vector<int32_t> row_tokens;  // For activations, and to encode with error diffusion.
};

struct QuantizationResult {
  double squared_error = 0;
  ScaleDependence scale_dependence;  // For activations, if the quantizer's step adapts to them.
  // What was coded, if not the values themselves. Principal axes are those of the residuals.
  Matrix<float> residuals;
  Matrix<float> statistics;  // Of GetStatisticsShape(), with elements of magnitude below 2^14.
};

// Codes one message's projected values. Immutable, cheap to construct, and called with
// flush-to-zero set. A quantizer without a codebook keeps the defaults of the last four methods.
class Quantizer {
 public:
  virtual ~Quantizer() = default;

  // An upper bound on what Encode appends, for any input.
  virtual size_t GetPayloadSizeBytes() const = 0;
  // `values` must be finite.
  virtual QuantizationResult Encode(ConstMatrixView<float> values, const QuantizerInputs& inputs,
                                    Bytes& output, ThreadPool& pool) const = 0;
  // Throws RefusalError if the payload is malformed.
  virtual void Decode(ByteReader& reader, const QuantizerInputs& inputs, MatrixView<float> values,
                      ThreadPool& pool) const = 0;

  virtual MatrixShape GetCodebookShape() const { return {}; }
  virtual MatrixShape GetStatisticsShape() const { return {}; }
  virtual void InitializeCodebook(MatrixView<float> /*codebook*/,
                                  const RandomStream& /*random*/) const {}
  // Learns from the mean statistics of `step`. Returns the fraction of the slice's codewords that
  // were in use.
  virtual double UpdateCodebook(MatrixView<float> /*codebook*/,
                                ConstMatrixView<float> /*statistics*/, Step /*step*/,
                                const RandomStream& /*random*/) const {
    return 0;
  }
};

// The axes of the projector's subspace along which a quantizer sees the values. The rotation is
// folded into the version's matrix, so it costs nothing per message.
enum class QuantizerAxes {
  kProjector,  // The projector's own columns.
  kRandom,     // A fixed random rotation, which spreads outliers over all columns.
  kPrincipal,  // The principal axes of earlier steps, by descending variance.
};

struct QuantizerType {
  std::string_view name;
  QuantizerAxes axes;
  // `bits` is a multiple of `bits_increment` in [min_bits, max_bits].
  double min_bits;
  double max_bits;
  double bits_increment;
  std::unique_ptr<Quantizer> (*create)(const QuantizerShape& shape);
};

std::span<const QuantizerType> ListQuantizerTypes();
// Returns null if no quantizer has this name.
const QuantizerType* FindQuantizerType(std::string_view name);

// One file each.
std::unique_ptr<Quantizer> CreateBf16Quantizer(const QuantizerShape& shape);
std::unique_ptr<Quantizer> CreateScalarQuantizer(const QuantizerShape& shape);
std::unique_ptr<Quantizer> CreateTransformQuantizer(const QuantizerShape& shape);
std::unique_ptr<Quantizer> CreateRvqQuantizer(const QuantizerShape& shape);

}  // namespace farpipe
