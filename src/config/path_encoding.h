#pragma once

#include "config/config.h"

namespace farpipe {

// Throws Error if FormatConfig would alter a path of `data`: TOML has only UTF-8 strings.
void CheckPathEncoding(const DataConfig& data);

}  // namespace farpipe
