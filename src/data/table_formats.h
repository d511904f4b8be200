#pragma once

#include <vector>

#include "data/input_files.h"

namespace farpipe {

// Throws Error, naming the format and the table, if one of `files` lies in a table with a
// transaction log. Such a table keeps deleted rows and uncommitted files beside the current ones.
void CheckNoTransactionLog(const std::vector<InputFile>& files);

}  // namespace farpipe
