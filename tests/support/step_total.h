#pragma once

#include <map>
#include <string>

#include "stage/folded_sums.h"
#include "stage/sum_encoding.h"

namespace farpipe {

// Returns by name the gradients and terms that the update of `parent` applies for `encoded_sum`.
inline std::map<std::string, Matrix<float>> DecodeTotal(const StageEngine& engine,
                                                        const StageState& parent,
                                                        const SharedBytes& encoded_sum,
                                                        ThreadPool& pool) {
  const StageContext& context = engine.context();
  const SumLayout& layout = *context.sum_layout;
  Buffer<float> total(context.total_layout.value_count);
  EncodedTotal(layout, {context.run_id, context.stage, parent.info.step + 1}, {&encoded_sum, 1},
               pool)
      .ConvertToFloats(total.span(), pool);
  UnfoldTotal(context, parent, total.span(), pool);
  std::map<std::string, Matrix<float>> tensors;
  for (size_t index = 0; index < layout.tensors().size(); ++index) {
    const MatrixView<float> tensor = context.total_layout.GetTensor(total.span(), index);
    Matrix<float>& copy =
        tensors[layout.tensors()[index].name] = {tensor.row_count, tensor.column_count};
    CopyMatrix<float>(tensor, copy.view());
  }
  return tensors;
}

}  // namespace farpipe
