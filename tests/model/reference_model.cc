#include "model/reference_model.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace farpipe {
namespace {

using Variable = size_t;
using Row = std::vector<Variable>;
using Rows = std::vector<Row>;

// Records every scalar operation with its partial derivatives.
class Tape {
 public:
  struct Partial {
    Variable input;
    double derivative;
  };

  Variable Record(double value, std::vector<Partial> partials = {}) {
    nodes_.push_back({value, 0, std::move(partials)});
    return nodes_.size() - 1;
  }
  double GetValue(Variable variable) const { return nodes_[variable].value; }
  double GetGradient(Variable variable) const { return nodes_[variable].gradient; }

  // a * x + b * y + constant
  Variable Combine(double a, Variable x, double b, Variable y, double constant = 0) {
    return Record(a * GetValue(x) + b * GetValue(y) + constant, {{x, a}, {y, b}});
  }
  Variable ApplyAffine(double a, Variable x, double constant = 0) {
    return Combine(a, x, 0, x, constant);
  }
  Variable Multiply(Variable x, Variable y) { return ComputeDot({x}, {y}); }
  Variable ComputePow(Variable x, double exponent) {
    return Record(std::pow(GetValue(x), exponent),
                  {{x, exponent * std::pow(GetValue(x), exponent - 1)}});
  }
  Variable ComputeExp(Variable x) {
    return Record(std::exp(GetValue(x)), {{x, std::exp(GetValue(x))}});
  }
  Variable ComputeLog(Variable x) { return Record(std::log(GetValue(x)), {{x, 1 / GetValue(x)}}); }
  Variable ComputeSum(const Row& row) { return ComputeDot(row, Row(row.size(), Record(1))); }
  // Over the length of `left`.
  Variable ComputeDot(const Row& left, const Row& right) {
    double value = 0;
    std::vector<Partial> partials;
    partials.reserve(2 * left.size());
    for (size_t i = 0; i < left.size(); ++i) {
      value += GetValue(left[i]) * GetValue(right[i]);
      partials.push_back({left[i], GetValue(right[i])});
      partials.push_back({right[i], GetValue(left[i])});
    }
    return Record(value, std::move(partials));
  }

  void Backpropagate(Variable objective) {
    nodes_[objective].gradient = 1;
    for (auto node = nodes_.rbegin(); node != nodes_.rend(); ++node) {
      for (const Partial& partial : node->partials) {
        nodes_[partial.input].gradient += node->gradient * partial.derivative;
      }
    }
  }

 private:
  struct Node {
    double value;
    double gradient;
    std::vector<Partial> partials;
  };
  std::vector<Node> nodes_;
};

Row Flatten(const Rows& rows) {
  Row flat;
  for (const Row& row : rows) flat.insert(flat.end(), row.begin(), row.end());
  return flat;
}

class ReferenceModel {
 public:
  ReferenceModel(const StageShape& shape, std::span<const std::span<const float>> parameters,
                 const TokenBatch& batch)
      : shape_(shape), batch_(batch) {
    for (const TensorSpec& tensor : ListTensors(shape)) {
      is_bias_.push_back(tensor.role == TensorRole::kBias);
      tensors_.push_back(RecordRows(parameters[tensors_.size()], tensor.column_count));
    }
    is_bias_.push_back(false);
  }

  ReferenceResult Run(std::span<const float> input_values, std::span<const float> output_gradient) {
    Rows input = RecordRows(input_values, shape_.hidden_size);
    if (shape_.has_embedding) {
      const Rows& table = ReadTensor();
      for (size_t token = 0; token < input.size(); ++token) {
        std::ranges::transform(table[batch_.inputs[token]], input[token].begin(),
                               [&](Variable x) { return tape_.ApplyAffine(1, x); });
      }
    }
    Rows hidden = input;
    for (size_t layer = 0; layer < shape_.layer_count; ++layer) {
      AddResidual(RunAttention(Normalize(hidden)), hidden);
      AddResidual(RunFeedForward(Normalize(hidden)), hidden);
    }
    const Variable objective =
        shape_.has_head
            ? ComputeLoss(Project(Normalize(hidden)))
            : tape_.ComputeDot(Flatten(hidden),
                               Flatten(RecordRows(output_gradient, shape_.hidden_size)));
    tape_.Backpropagate(objective);

    ReferenceResult result{cross_entropy_};
    for (const Variable x : Flatten(hidden)) result.output.push_back(tape_.GetValue(x));
    result.input_gradient = GetGradients(input);
    for (const Rows& tensor : tensors_) result.parameter_gradients.push_back(GetGradients(tensor));
    return result;
  }

 private:
  const Rows& ReadTensor() { return tensors_[next_tensor_++]; }

  Rows RecordRows(std::span<const float> values, size_t column_count) {
    Rows rows(values.size() / column_count);
    for (size_t i = 0; i < values.size(); ++i)
      rows[i / column_count].push_back(tape_.Record(values[i]));
    return rows;
  }

  std::vector<double> GetGradients(const Rows& rows) const {
    std::vector<double> gradients;
    for (const Variable x : Flatten(rows)) gradients.push_back(tape_.GetGradient(x));
    return gradients;
  }

  void AddResidual(const Rows& update, Rows& hidden) {
    for (size_t token = 0; token < hidden.size(); ++token) {
      std::ranges::transform(hidden[token], update[token], hidden[token].begin(),
                             [&](Variable x, Variable y) { return tape_.Combine(1, x, 1, y); });
    }
  }

  Rows Project(const Rows& input) {
    const Rows& weight = ReadTensor();
    Rows output(input.size());
    for (size_t token = 0; token < input.size(); ++token) {
      for (const Row& row : weight) output[token].push_back(tape_.ComputeDot(input[token], row));
    }
    if (is_bias_[next_tensor_]) AddResidual(Rows(input.size(), ReadTensor()[0]), output);
    return output;
  }

  Rows Normalize(Rows rows) {
    const Row& gain = ReadTensor()[0];
    for (Row& row : rows) {
      const Variable variance = tape_.ApplyAffine(1.0 / static_cast<double>(row.size()),
                                                  tape_.ComputeDot(row, row), shape_.norm_epsilon);
      const Variable scale = tape_.ComputePow(variance, -0.5);
      for (size_t i = 0; i < row.size(); ++i)
        row[i] = tape_.Multiply(tape_.Multiply(row[i], scale), gain[i]);
    }
    return rows;
  }

  Rows NormalizeHeads(Rows rows) {
    if (!shape_.has_qk_norm) return rows;
    const Row values = Flatten(rows);
    Rows heads(values.size() / shape_.head_size);
    for (size_t i = 0; i < values.size(); ++i) heads[i / shape_.head_size].push_back(values[i]);
    const Row normalized = Flatten(Normalize(heads));
    for (size_t index = 0; Row & row : rows) {
      for (Variable& x : row) x = normalized[index++];
    }
    return rows;
  }

  double ComputeFrequency(size_t pair) const {
    const double frequency = std::pow(shape_.rope_theta, -2.0 * static_cast<double>(pair) /
                                                             static_cast<double>(shape_.head_size));
    const auto [factor, low, high, length] = shape_.rope_scaling;
    const double wavelength = 2 * std::numbers::pi / frequency;
    if (wavelength < length / high) return frequency;
    if (wavelength > length / low) return frequency / factor;
    return std::lerp(frequency / factor, frequency, (length / wavelength - low) / (high - low));
  }

  size_t FindFirstVisibleToken(size_t token) const {
    while (token % batch_.sequence_length != 0 &&
           batch_.inputs[token - 1] != shape_.document_end_token)
      --token;
    return token;
  }

  Rows Rotate(const Rows& rows) {
    const size_t half = shape_.head_size / 2;
    Rows rotated = rows;
    for (size_t token = 0; token < rows.size(); ++token) {
      for (size_t i = 0; i < rows[token].size(); ++i) {
        const double angle =
            static_cast<double>(token % batch_.sequence_length) * ComputeFrequency(i % half);
        const bool is_first_half = i / half % 2 == 0;
        rotated[token][i] =
            tape_.Combine(std::cos(angle), rows[token][i], std::sin(is_first_half ? -angle : angle),
                          rows[token][is_first_half ? i + half : i - half]);
      }
    }
    return rotated;
  }

  Row ComputeSoftmax(Row row) {
    for (Variable& x : row) x = tape_.ComputeExp(x);
    const Variable inverse = tape_.ComputePow(tape_.ComputeSum(row), -1);
    for (Variable& x : row) x = tape_.Multiply(x, inverse);
    return row;
  }

  Rows RunAttention(const Rows& input) {
    Rows query = Project(input);
    Rows key = Project(input);
    const Rows value = Project(input);
    // The norms' gains follow o_proj in ListTensors.
    const size_t output_tensor = next_tensor_;
    next_tensor_ += shape_.has_output_bias ? 2 : 1;
    query = Rotate(NormalizeHeads(query));
    key = Rotate(NormalizeHeads(key));
    const size_t end_tensor = std::exchange(next_tensor_, output_tensor);
    const size_t size = shape_.head_size;
    Rows output(input.size());
    for (size_t token = 0; token < input.size(); ++token) {
      const size_t first = FindFirstVisibleToken(token);
      for (size_t head = 0; head < shape_.head_count; ++head) {
        const size_t shared_head = head * shape_.key_value_head_count / shape_.head_count;
        const auto slice = [&](const Row& row, size_t index) {
          return Row(row.data() + index * size, row.data() + (index + 1) * size);
        };
        Row scores;
        for (size_t other = first; other <= token; ++other) {
          scores.push_back(tape_.ApplyAffine(
              1 / std::sqrt(size),
              tape_.ComputeDot(slice(query[token], head), slice(key[other], shared_head))));
        }
        const Row weights = ComputeSoftmax(scores);
        for (size_t i = shared_head * size; i < (shared_head + 1) * size; ++i) {
          Row column;
          for (size_t other = first; other <= token; ++other) column.push_back(value[other][i]);
          output[token].push_back(tape_.ComputeDot(weights, column));
        }
      }
    }
    output = Project(output);
    next_tensor_ = end_tensor;
    return output;
  }

  Rows RunFeedForward(const Rows& input) {
    Rows gate = Project(input);
    const Rows up = Project(input);
    for (size_t token = 0; token < input.size(); ++token) {
      std::ranges::transform(gate[token], up[token], gate[token].begin(),
                             [&](Variable x, Variable y) {
                               const Variable sigmoid = ComputeSoftmax({x, tape_.Record(0)})[0];
                               return tape_.Multiply(tape_.Multiply(x, sigmoid), y);
                             });
    }
    return Project(gate);
  }

  Variable ComputeLoss(const Rows& logits) {
    Row losses;
    for (size_t token = 0; token < logits.size(); ++token) {
      const size_t target = batch_.targets[token];
      const Variable loss =
          tape_.ApplyAffine(-1, tape_.ComputeLog(ComputeSoftmax(logits[token])[target]));
      cross_entropy_ += tape_.GetValue(loss);
      const Variable log_sum = tape_.Combine(1, loss, 1, logits[token][target]);
      losses.push_back(tape_.Combine(1, loss, shape_.z_loss, tape_.Multiply(log_sum, log_sum)));
    }
    return tape_.ComputeSum(losses);
  }

  StageShape shape_;
  TokenBatch batch_;
  Tape tape_;
  std::vector<Rows> tensors_;
  std::vector<bool> is_bias_;  // With one entry past the last tensor.
  double cross_entropy_ = 0;
  size_t next_tensor_ = 0;
};

}  // namespace

ReferenceResult RunReferenceModel(const StageShape& shape,
                                  std::span<const std::span<const float>> parameters,
                                  const TokenBatch& batch, std::span<const float> input,
                                  std::span<const float> output_gradient) {
  return ReferenceModel(shape, parameters, batch).Run(input, output_gradient);
}

}  // namespace farpipe
