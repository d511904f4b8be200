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
  const auto share_input = [&](size_t layer, std::initializer_list<Module> readers) {
    for (const Module module : readers) {
      for (const Module reader : readers) {
        modules_.at({module, layer})
            .weights_of_input.push_back(GetModule(reader, layer).weight.values);
      }
    }
  };
  for (size_t layer = 0; layer < shape.layer_count; ++layer) {
    share_input(layer, {Module::kQuery, Module::kKey, Module::kValue});
    share_input(layer, {Module::kGate, Module::kUp});
  }
}

}  // namespace farpipe
