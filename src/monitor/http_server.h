#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>

#include "transport/address.h"

struct bufferevent;
struct event_base;
struct evhttp;
struct evhttp_request;

namespace farpipe {

// Answers GET requests, one at a time, on a thread of its own.
class HttpServer {
 public:
  struct Route {
    const char* content_type;
    // Receives the query of the URL. An exception becomes status 503.
    std::function<std::string(const std::string&)> create_body;
  };

  // Listens, but starts no thread. Throws Error.
  explicit HttpServer(const Address& address);
  ~HttpServer();

  // `routes` is keyed by path.
  void Start(std::map<std::string, Route> routes);
  uint16_t port() const { return port_; }

 private:
  // Closes the oldest connection if there are too many.
  bufferevent* AddConnection();
  void ReleaseEndedConnections();
  void HandleRequest(evhttp_request* request) const;

  std::shared_ptr<event_base> event_base_;
  // By order of arrival. They own the descriptors, so they must outlive `server_`.
  std::deque<std::shared_ptr<bufferevent>> connections_;
  std::shared_ptr<evhttp> server_;
  uint16_t port_ = 0;
  bool is_loopback_ = false;
  std::map<std::string, Route> routes_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace farpipe
