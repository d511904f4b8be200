#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace farpipe {

// An element without its attributes.
struct XmlElement {
  std::string name;
  std::string text;
  std::vector<XmlElement> children;

  // Returns the text of the first child with this name, or an empty string.
  std::string GetChildText(std::string_view child_name) const;
};

// Returns the root, or nothing if `text` is not one complete document.
std::optional<XmlElement> ParseXml(std::string_view text);

std::string EscapeXmlText(std::string_view text);

}  // namespace farpipe
