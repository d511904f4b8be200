#include "store/event_json.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "store/stored_record.h"

namespace farpipe {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kEventFormatVersion = 1;
constexpr int64_t kMaxStep = int64_t{1} << 53;
constexpr int kMaxIndex = 1 << 20;  // Bounds the bitmap that a damaged line can claim.

// In the order of the enumerators.
constexpr auto kEventKindNames = std::to_array<std::string_view>(
    {"start", "save", "load", "delete", "commit", "encode", "decode", "refuse", "add", "subtract",
     "update", "exclude", "warning"});
static_assert(kEventKindNames.size() == static_cast<size_t>(EventKind::kWarning) + 1);
constexpr auto kMessageKindNames =
    std::to_array<std::string_view>({"activation", "gradient", "validation"});

template <typename Enum>
Enum ParseEnum(const Json& value, std::span<const std::string_view> names) {
  const auto match = std::find(names.begin(), names.end(), value.get<std::string>());
  if (match == names.end()) throw Error("unknown name {}", value.dump());
  return static_cast<Enum>(match - names.begin());
}

Digest ParseDigest(const Json& value) { return Digest::ParseHex(value.get<std::string>()); }

template <typename Integer>
Integer ParseIndex(const Json& value, Integer maximum) {
  if (!value.is_number_unsigned() || value.get<uint64_t>() > static_cast<uint64_t>(maximum)) {
    throw Error("expected an integer from 0 to {}, got {}", maximum, value.dump());
  }
  return value.get<Integer>();
}

Microbatch ParseMicrobatch(const Json& value) { return Microbatch(ParseIndex(value, kMaxIndex)); }

Event ParseEvent(const Json& json) {
  Event event{.kind = ParseEnum<EventKind>(json.at("event"), kEventKindNames),
              .stage = Stage(ParseIndex(json.at("stage"), kMaxIndex)),
              .step = Step(ParseIndex(json.at("step"), kMaxStep)),
              .detail = json.value("detail", "")};
  if (json.contains("microbatch")) event.microbatch = ParseMicrobatch(json["microbatch"]);
  if (json.contains("message")) {
    event.message_kind = ParseEnum<MessageKind>(json["message"], kMessageKindNames);
  }
  if (json.contains("digest")) event.digest = ParseDigest(json["digest"]);
  if (json.contains("codec")) event.codec_digest = ParseDigest(json["codec"]);
  if (json.contains("epoch")) event.epoch = ParseDigest(json["epoch"]);
  for (const Json& members : json.value("parts", Json::array())) {
    MicrobatchSet& part = event.parts.emplace_back();
    for (const Json& member : members) part.Insert(ParseMicrobatch(member));
  }
  return event;
}

}  // namespace

std::string_view GetEventKindName(EventKind kind) {
  return kEventKindNames.at(static_cast<size_t>(kind));
}

std::string FormatEventLine(const LoggedEvent& logged) {
  const Event& event = logged.event;
  Json json = {{"version", kEventFormatVersion}, {"sequence", logged.sequence},
               {"time", logged.unix_seconds},    {"event", GetEventKindName(event.kind)},
               {"stage", event.stage.value()},   {"step", event.step.value()}};
  if (event.microbatch) json["microbatch"] = event.microbatch->value();
  if (event.message_kind) {
    json["message"] = kMessageKindNames.at(static_cast<size_t>(*event.message_kind));
  }
  if (event.digest) json["digest"] = event.digest->ToHex();
  if (event.codec_digest) json["codec"] = event.codec_digest->ToHex();
  if (event.epoch != Digest()) json["epoch"] = event.epoch.ToHex();
  for (const MicrobatchSet& part : event.parts) {
    Json members = Json::array();
    for (const Microbatch microbatch : part.ListMembers()) members.push_back(microbatch.value());
    json["parts"].push_back(std::move(members));
  }
  if (!event.detail.empty()) json["detail"] = event.detail;
  if (logged.run_index) json["run"] = *logged.run_index;
  if (logged.follows_loss) json["follows_loss"] = true;
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

LoggedEvent ParseEventLine(std::string_view line) {
  int version = 0;
  try {
    // Copying and printing a value recurse, so deep nesting is dropped while parsing.
    constexpr int kMaxDepth = 3;
    const Json json =
        Json::parse(line, [](int depth, Json::parse_event_t, Json&) { return depth <= kMaxDepth; });
    version = ParseIndex(json.at("version"), kMaxIndex);
    if (version <= kEventFormatVersion) {
      return {
          ParseIndex(json.at("sequence"), UINT64_MAX), json.at("time").get<double>(),
          ParseEvent(json), json.value("follows_loss", false),
          json.contains("run") ? std::optional(ParseIndex(json["run"], kMaxIndex)) : std::nullopt};
    }
  } catch (const Json::exception& error) {
    throw DamageError("malformed event: {}", error.what());
  } catch (const Error& error) {
    throw DamageError("malformed event: {}", error.what());
  }
  throw IncompatibilityError(
      "an event has format version {}, but this farpipe reads versions up to {}", version,
      kEventFormatVersion);
}

}  // namespace farpipe
