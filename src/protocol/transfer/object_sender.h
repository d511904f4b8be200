#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/transfer/subscriber.h"

namespace farpipe {

// Serves subscriptions in chunks, in the order of their deadlines. Chunks for another site leave
// only as fast as their session, or their link's gateway, takes them, so a later, more urgent
// object overtakes them.
class ObjectSender {
 public:
  ObjectSender(Context& context, Overlay& overlay) : context_(context), overlay_(overlay) {}

  void OnSubscription(const Packet& packet, const Subscription& subscription);
  void OnAck(const WorkerName& name, const ChunkAck& ack);
  void OnCredit(const LinkCredit& credit);
  // Call whenever a session may have become writable.
  void ResumeBlockedSends();

  bool HasRefusedKeys() const { return !refused_keys_.empty(); }
  // Returns the keys whose previous copy a subscriber has refused since the last call.
  std::vector<ObjectKey> TakeRefusedKeys() { return std::exchange(refused_keys_, {}); }
  // Sends what `open_object` has a reader for. Returns the keys that
  // are requested and missing. Call it at least twice a second while transfers are waiting.
  std::set<ObjectKey> Serve(const ObjectOpener& open_object);
  // The same for the worker whose subscription has just arrived.
  std::set<ObjectKey> ServeSubscriber(const WorkerName& name, const ObjectOpener& open_object);
  // The same for the workers that wait for `key`, of which a further part has arrived.
  void ServeObject(const ObjectKey& key, const ObjectOpener& open_object);
  // See Subscriber::CloseObjects.
  void CloseObjects(const std::function<bool(const ObjectKey&)>& should_close) {
    for (auto& [name, subscriber] : subscribers_) subscriber.CloseObjects(should_close);
  }

 private:
  using LinkClass = std::pair<std::string, bool>;  // A site, and Chunk::background.

  // Returns null unless the chunks for `site` pass gateways, at least for some subscribers.
  LinkWindow* FindWindow(const std::string& site, bool background);
  LinkWindow& GetWindow(const std::string& site, bool background, const WorkerName& gateway);
  // Returns null unless the chunks of this stream of `subscriber` pass gateways.
  LinkWindow* FindStreamWindow(const Subscriber& subscriber, StreamKind kind);
  // The messages that the link does not take now go on its detour, if it has one.
  void SendChunks(const std::string& site, bool background);
  void SendStreamChunks(const std::string& site, StreamKind kind);

  Context& context_;
  Overlay& overlay_;
  std::map<WorkerName, Subscriber> subscribers_;
  std::map<LinkClass, LinkWindow> windows_;
  std::set<LinkClass> blocked_classes_;  // With a chunk that a direct session has refused.
  std::vector<ObjectKey> refused_keys_;
  uint64_t subscriber_count_ = 0;
};

}  // namespace farpipe
