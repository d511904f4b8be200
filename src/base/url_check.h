#pragma once

#include <string>
#include <string_view>

namespace farpipe {

inline constexpr std::string_view kS3Scheme = "s3://";

inline bool IsS3Url(std::string_view value) { return value.starts_with(kS3Scheme); }

struct S3Url {
  std::string bucket;
  std::string key;  // An object's key, a prefix or a pattern. May be empty.
};

// Parses s3://BUCKET[/KEY]. Throws Error, naming `parameter_name`, if the bucket's name is invalid.
S3Url ParseS3Url(std::string_view parameter_name, const std::string& url);

// Throws Error, naming the option or setting `parameter_name`, if `value` starts with a URL scheme.
// The file system would take such a value for a relative path.
void CheckIsNotUrl(std::string_view parameter_name, const std::string& value);
// The same for a parameter that accepts a valid s3:// URL.
void CheckIsPathOrS3Url(std::string_view parameter_name, const std::string& value);

}  // namespace farpipe
