#pragma once

#include "stage/stage_state.h"

namespace farpipe {

// Writes every slot of `parameter` from `source` in `parent_bytes`, which may have other slots.
void CopyParameter(const Parameter& parameter, const Parameter& source, ByteSpan parent_bytes,
                   StateBuilder& builder);

// Returns the state that a fork starts from: `parent`, in the layout of the fork's `context`. It
// keeps the identity and the encoding of `parent`, which are what was committed. Arrays that
// `parent` lacks start as in a new run.
StatePtr ConvertParentState(const StageContext& context, const StageContext& parent_context,
                            const StageState& parent, ThreadPool& pool);

}  // namespace farpipe
