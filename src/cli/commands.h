#pragma once

namespace CLI {
class App;
}

namespace farpipe {

// Each function registers one subcommand, whose callback throws Error on failure.

}  // namespace farpipe
