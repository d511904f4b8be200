#include "model/reference_model.h"

#include <algorithm>
#include <cmath>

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
      tensors_.push_back(RecordRows(parameters[tensors_.size()], tensor.column_count));
    }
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

    ReferenceResult result{shape_.has_head ? tape_.GetValue(objective) : 0};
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

  Rows Rotate(const Rows& rows) {
    const size_t half = shape_.GetHeadSize() / 2;
    Rows rotated = rows;
    for (size_t token = 0; token < rows.size(); ++token) {
      for (size_t i = 0; i < shape_.hidden_size; ++i) {
        const double angle =
            static_cast<double>(token % batch_.sequence_length) *
            std::pow(shape_.rope_theta, -static_cast<double>(i % half) / static_cast<double>(half));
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
    const Rows query = Rotate(Project(input));
    const Rows key = Rotate(Project(input));
    const Rows value = Project(input);
    const size_t size = shape_.GetHeadSize();
    Rows output(input.size());
    for (size_t token = 0; token < input.size(); ++token) {
      const size_t first = token - token % batch_.sequence_length;
      for (size_t head = 0; head < shape_.hidden_size; head += size) {
        const auto slice = [&](const Row& row) {
          return Row(row.data() + head, row.data() + head + size);
        };
        Row scores;
        for (size_t other = first; other <= token; ++other) {
          scores.push_back(tape_.ApplyAffine(
              1 / std::sqrt(size), tape_.ComputeDot(slice(query[token]), slice(key[other]))));
        }
        const Row weights = ComputeSoftmax(scores);
        for (size_t i = head; i < head + size; ++i) {
          Row column;
          for (size_t other = first; other <= token; ++other) column.push_back(value[other][i]);
          output[token].push_back(tape_.ComputeDot(weights, column));
        }
      }
    }
    return Project(output);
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
    Row log_probabilities;
    for (size_t token = 0; token < logits.size(); ++token) {
      log_probabilities.push_back(
          tape_.ComputeLog(ComputeSoftmax(logits[token])[batch_.targets[token]]));
    }
    return tape_.ApplyAffine(-1, tape_.ComputeSum(log_probabilities));
  }

  StageShape shape_;
  TokenBatch batch_;
  Tape tape_;
  std::vector<Rows> tensors_;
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
