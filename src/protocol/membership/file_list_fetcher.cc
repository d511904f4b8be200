#include "protocol/membership/file_list_fetcher.h"

#include "base/serialize.h"

namespace farpipe {
namespace {

constexpr size_t kBlockBytes = size_t{32} << 10;

}  // namespace

bool FileListFetcher::CompleteRecord(const WorkerName& peer, const EncodedLinkState& encoded,
                                     LinkStateRecord& record) {
  SharedValue<SharedFileList>& list = record.worker_info.shared_files;
  if (list->keys.empty() || list->keys.begin()->kind != SharedFileKind::kList) return true;
  const SharedFileKey key = *list->keys.begin();
  if (const auto known = membership_.FindFileList(key.digest)) {
    list = known->list;
    return true;
  }
  Fetch& fetch = fetches_.try_emplace(key.digest, Fetch{key.size_bytes}).first->second;
  if (fetch.received.size() < fetch.size_bytes) {
    EncodedLinkState& waiting = fetch.records[encoded.name];
    if (encoded.sequence >= waiting.sequence) waiting = encoded;
    if (context_.now >= fetch.request_time + kRefreshInterval) {
      RequestBlock(peer, key.digest, fetch);
    }
    return false;
  }
  list = SharedValue(Deserialize<SharedFileList>(fetch.received, "list of shared files"));
  return true;
}

void FileListFetcher::RequestBlock(const WorkerName& peer, Digest digest, Fetch& fetch) {
  fetch.request_time = context_.now;
  router_.Send(peer, FileListRequest{digest, fetch.received.size()});
}

// Without the list, this worker has a later record, which it floods.
void FileListFetcher::OnRequest(const WorkerName& peer, const FileListRequest& request) {
  const auto list = membership_.FindFileList(request.digest);
  if (list == nullptr || request.offset >= list->encoding.size()) return;
  const ByteSpan rest = ByteSpan(list->encoding).subspan(request.offset);
  const ByteSpan block = rest.first(std::min(kBlockBytes, rest.size()));
  router_.Send(peer, FileListBlock{request.digest, request.offset, {block.begin(), block.end()}});
}

std::vector<EncodedLinkState> FileListFetcher::OnBlock(const WorkerName& peer,
                                                       const FileListBlock& block) {
  std::vector<EncodedLinkState> records;
  Fetch* fetch = FindOrNull(fetches_, block.digest);
  if (fetch == nullptr || block.offset != fetch->received.size()) return records;
  fetch->received.insert(fetch->received.end(), block.bytes.begin(), block.bytes.end());
  if (fetch->received.size() < fetch->size_bytes) {
    RequestBlock(peer, block.digest, *fetch);
  } else if (ComputeDigest(fetch->received) != block.digest) {
    fetches_.erase(block.digest);
  } else {
    for (auto& [name, record] : std::exchange(fetch->records, {})) {
      records.push_back(std::move(record));
    }
  }
  return records;
}

void FileListFetcher::DropIdleFetches() {
  std::erase_if(fetches_, [this](const auto& entry) {
    return context_.now > entry.second.request_time + kMessageLifetime;
  });
}

}  // namespace farpipe
