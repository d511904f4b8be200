#include "base/url_check.h"

#include <algorithm>
#include <cctype>

#include "base/error.h"

namespace farpipe {
namespace {

// Returns the scheme with its colon, or an empty string. The rest of a URL may hold credentials, so
// no error quotes it.
std::string FindScheme(const std::string& value) {
  // One slash suffices, as in dbfs:/data, and path libraries reduce s3://bucket to s3:/bucket.
  const size_t slash_index = value.find('/');
  if (slash_index == std::string::npos || slash_index < 2 || value[slash_index - 1] != ':' ||
      std::isalpha(static_cast<unsigned char>(value.front())) == 0) {
    return "";
  }
  return value.substr(0, slash_index);
}

}  // namespace

S3Url ParseS3Url(std::string_view parameter_name, const std::string& url) {
  FARPIPE_CHECK(IsS3Url(url));
  const size_t slash_index = std::min(url.find('/', kS3Scheme.size()), url.size());
  S3Url result{url.substr(kS3Scheme.size(), slash_index - kS3Scheme.size()),
               url.substr(std::min(slash_index + 1, url.size()))};
  const std::string& bucket = result.bucket;
  const bool is_valid = std::ranges::all_of(bucket, [](unsigned char code) {
    return std::isalnum(code) != 0 || code == '-' || code == '.' || code == '_';
  });
  if (bucket.empty() || !is_valid || bucket.front() == '.') {
    throw Error(
        "{} must be s3://BUCKET/KEY, where BUCKET has only letters, digits, '-', '.' and '_'; the "
        "AWS_* variables give the credentials and the endpoint",
        parameter_name);
  }
  // Servers disagree on whether such a key is another name of the normalized one.
  for (const char* part : {"//", "/./", "/../"}) {
    const std::string path =
        "/" + result.key + (url.ends_with('/') || result.key.empty() ? "" : "/");
    if (path.find(part) == std::string::npos) continue;
    throw Error("{} is an s3:// URL whose key has an empty part, '.' or '..'", parameter_name);
  }
  return result;
}

void CheckIsNotUrl(std::string_view parameter_name, const std::string& value) {
  const std::string scheme = FindScheme(value);
  if (scheme.empty()) return;
  throw Error(
      "{0} is a URL that starts with {1}//, but URLs are not supported there; give a local path, "
      "with ./ before a directory that is named {1}, or HOST:PORT for an address",
      parameter_name, scheme);
}

void CheckIsPathOrS3Url(std::string_view parameter_name, const std::string& value) {
  if (IsS3Url(value)) {
    ParseS3Url(parameter_name, value);
  } else if (const std::string scheme = FindScheme(value); !scheme.empty()) {
    throw Error(
        "{0} is a URL that starts with {1}, but only the form s3://BUCKET/KEY is supported; give "
        "that, or a local path, with ./ before a directory that is named {1}",
        parameter_name, scheme);
  }
}

}  // namespace farpipe
