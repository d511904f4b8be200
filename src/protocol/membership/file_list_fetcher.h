#pragma once

#include <map>
#include <vector>

#include "protocol/membership/router.h"

namespace farpipe {

// WorkerInfo::shared_files grows with each fork, and is equal on most workers. So a flooded record
// has only the digest of a long list (see Membership::EncodeRecord). A worker that lacks the list
// fetches it in blocks from the neighbour that has sent the record, which waits here meanwhile.
class FileListFetcher {
 public:
  FileListFetcher(const Context& context, const Membership& membership, Router& router)
      : context_(context), membership_(membership), router_(router) {}

  // Replaces the digest in `record` by its list. Returns false if that must be fetched first. After
  // a lost block, the fetch continues when the repair of floods delivers the record again.
  bool CompleteRecord(const WorkerName& peer, const EncodedLinkState& encoded,
                      LinkStateRecord& record);
  void OnRequest(const WorkerName& peer, const FileListRequest& request);
  // Returns the records for which CompleteRecord now succeeds.
  std::vector<EncodedLinkState> OnBlock(const WorkerName& peer, const FileListBlock& block);
  void DropIdleFetches();

 private:
  struct Fetch {
    uint64_t size_bytes = 0;
    Bytes received;
    Time request_time = Time::min();
    std::map<WorkerName, EncodedLinkState> records;
  };

  void RequestBlock(const WorkerName& peer, Digest digest, Fetch& fetch);

  const Context& context_;
  const Membership& membership_;
  Router& router_;
  std::map<Digest, Fetch> fetches_;
};

}  // namespace farpipe
