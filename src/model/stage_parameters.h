#pragma once

#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "kernels/matrix.h"
#include "model/shape.h"

namespace farpipe {

struct ParameterView {
  size_t tensor_index = 0;
  MatrixView<const float> values;
};

struct ModuleParameters {
  ParameterView weight;
  std::optional<ParameterView> bias;
  // Of all modules that read the same input, if there are several.
  std::vector<MatrixView<const float>> weights_of_input;
};

// A stage's parameters by module. Refers to the values without copying them.
class StageParameters {
 public:
  // `values` is in the order of ListTensors(shape).
  StageParameters(const StageShape& shape, std::span<const std::span<const float>> values);

  // The module must be part of the shape.
  const ModuleParameters& GetModule(Module module, size_t layer = 0) const {
    return modules_.at({module, layer});
  }

 private:
  std::map<std::pair<Module, size_t>, ModuleParameters> modules_;
};

}  // namespace farpipe
