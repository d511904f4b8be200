#pragma once

namespace farpipe {

// The environment variable with the bearer token of CONNECT requests. It is no option, because
// other users can read a command line.
inline constexpr const char* kProxyTokenVariable = "FARPIPE_PROXY_TOKEN";

}  // namespace farpipe
