#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace farpipe {

// Returns the lower median of `get_value` over `elements`, or 0 if there are none.
template <typename Range, typename Function = std::identity>
double ComputeLowerMedian(const Range& elements, Function get_value = {}) {
  std::vector<double> values;
  values.reserve(elements.size());
  for (const auto& element : elements) values.push_back(std::invoke(get_value, element));
  if (values.empty()) return 0;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::nth_element(values.begin(), median, values.end());
  return *median;
}

}  // namespace farpipe
