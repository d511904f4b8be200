#include "objects/xml_element.h"

#include <expat.h>

#include <algorithm>
#include <memory>

namespace farpipe {
namespace {

constexpr size_t kMaxDepth = 32;

struct TreeBuilder {
  XML_Parser parser;
  std::vector<XmlElement> open_elements{1};  // The first is the parent of the root.
};

void StartElement(void* context, const char* name, const char** /*attributes*/) {
  TreeBuilder& builder = *static_cast<TreeBuilder*>(context);
  builder.open_elements.push_back({name});
  if (builder.open_elements.size() > kMaxDepth) XML_StopParser(builder.parser, XML_FALSE);
}

void EndElement(void* context, const char* /*name*/) {
  std::vector<XmlElement>& elements = static_cast<TreeBuilder*>(context)->open_elements;
  elements[elements.size() - 2].children.push_back(std::move(elements.back()));
  elements.pop_back();
}

void AppendText(void* context, const char* text, int size_bytes) {
  static_cast<TreeBuilder*>(context)->open_elements.back().text.append(text, size_bytes);
}

}  // namespace

std::string XmlElement::GetChildText(std::string_view child_name) const {
  const auto child = std::ranges::find(children, child_name, &XmlElement::name);
  return child == children.end() ? "" : child->text;
}

std::optional<XmlElement> ParseXml(std::string_view text) {
  // S3 sends spaces to keep the connection of a long request open.
  text.remove_prefix(std::min(text.find_first_not_of(" \r\n"), text.size()));
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  if (!parser) return std::nullopt;
  TreeBuilder builder{parser.get()};
  XML_SetUserData(parser.get(), &builder);
  XML_SetElementHandler(parser.get(), StartElement, EndElement);
  XML_SetCharacterDataHandler(parser.get(), AppendText);
  if (XML_Parse(parser.get(), text.data(), static_cast<int>(text.size()), XML_TRUE) !=
      XML_STATUS_OK) {
    return std::nullopt;
  }
  return std::move(builder.open_elements.front().children.front());
}

std::string EscapeXmlText(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (character == '&') {
      escaped += "&amp;";
    } else if (character == '<') {
      escaped += "&lt;";
    } else {
      escaped += character;
    }
  }
  return escaped;
}

}  // namespace farpipe
