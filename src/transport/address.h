#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace farpipe {

struct Address {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;
};

// Parses "HOST:PORT" or "[IPV6]:PORT". Throws Error.
Address ParseAddress(std::string_view text);
std::string FormatAddress(const Address& address);

}  // namespace farpipe
