#pragma once

#include <span>
#include <vector>

#include "base/error.h"
#include "kernels/matrix.h"
#include "model/shape.h"

namespace farpipe {

struct ParameterView {
  size_t tensor_index;
  MatrixView<const float> values;
};

// Hands out a stage's parameters in the order of ListTensors.
class ParameterReader {
 public:
  ParameterReader(const StageShape& shape, std::span<const std::span<const float>> parameters)
      : tensors_(ListTensors(shape)), parameters_(parameters) {
    FARPIPE_CHECK(parameters.size() == tensors_.size());
  }

  ParameterView ReadNext() {
    const size_t index = next_index_++;
    const TensorSpec& tensor = tensors_.at(index);
    FARPIPE_CHECK(parameters_[index].size() == tensor.row_count * tensor.column_count);
    return {index, {parameters_[index].data(), tensor.row_count, tensor.column_count}};
  }

 private:
  std::vector<TensorSpec> tensors_;
  std::span<const std::span<const float>> parameters_;
  size_t next_index_ = 0;
};

}  // namespace farpipe
