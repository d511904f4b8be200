#include "model/stage_parameters.h"

#include "base/error.h"

namespace farpipe {

StageParameters::StageParameters(const StageShape& shape,
                                 std::span<const std::span<const float>> values) {
  const std::vector<TensorSpec> tensors = ListTensors(shape);
  FARPIPE_CHECK(values.size() == tensors.size());
  for (size_t index = 0; index < tensors.size(); ++index) {
    const TensorSpec& tensor = tensors[index];
    FARPIPE_CHECK(values[index].size() == tensor.row_count * tensor.column_count);
    ModuleParameters& module = modules_[{tensor.module, tensor.layer}];
    (tensor.role == TensorRole::kBias ? module.bias.emplace() : module.weight) =
        ParameterView{index, {values[index].data(), tensor.row_count, tensor.column_count}};
  }
}

}  // namespace farpipe
