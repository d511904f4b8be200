#include "base/url_check.h"

#include <cctype>

#include "base/error.h"

namespace farpipe {

void CheckIsNotUrl(std::string_view parameter_name, const std::string& value) {
  // One slash suffices, as in dbfs:/data, and path libraries reduce s3://bucket to s3:/bucket.
  const size_t slash_index = value.find('/');
  if (slash_index == std::string::npos || slash_index < 2 || value[slash_index - 1] != ':' ||
      std::isalpha(static_cast<unsigned char>(value.front())) == 0) {
    return;
  }
  // The rest of a URL may hold credentials.
  throw Error(
      "{0} is a URL that starts with {1}//, but URLs are not supported; give a local path, with ./ "
      "before a directory that is named {1}, or HOST:PORT for an address",
      parameter_name, value.substr(0, slash_index));
}

}  // namespace farpipe
