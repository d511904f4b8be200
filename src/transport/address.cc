#include "transport/address.h"

#include <charconv>

#include "base/error.h"

namespace farpipe {

Address ParseAddress(std::string_view text) {
  constexpr std::string_view kHostCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_:%";
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const std::string_view port_text = colon == std::string_view::npos ? "" : text.substr(colon + 1);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);

  Address address{std::string(host)};
  const char* const port_end = port_text.data() + port_text.size();
  const std::from_chars_result parsed = std::from_chars(port_text.data(), port_end, address.port);
  if (parsed.ec != std::errc() || parsed.ptr != port_end || host.empty() ||
      host.find_first_not_of(kHostCharacters) != std::string_view::npos ||
      (!has_brackets && host.find(':') != std::string_view::npos)) {
    throw Error("address '{}' must be HOST:PORT or [IPV6]:PORT, with a port up to 65535", text);
  }
  return address;
}

std::string FormatAddress(const Address& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace farpipe
