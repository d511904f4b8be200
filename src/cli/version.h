#pragma once

namespace farpipe {

// The release and a digest of the sources, such as "0.1.0+3f2a9c41d07b".
const char* GetVersion();

}  // namespace farpipe
