#pragma once

#include <string>

#include "config/config.h"
#include "data/token_file_list.h"

namespace farpipe {

// Returns an indented line for each source, with its weight, and one for the validation data. They
// have the patterns if `table` is not empty, and the file counts if `file_list` is not empty.
std::string DescribeData(const DataConfig& table, const Mixture& mixture,
                         const TokenFileList& file_list);

}  // namespace farpipe
