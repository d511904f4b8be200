#pragma once

#include <map>

#include "protocol/network/object_receiver.h"
#include "protocol/storage/archive.h"

namespace farpipe {

// Gets verified state bytes from the local disk or from donors. A donor that makes no progress is
// replaced by the next one, which resumes the transfer.
class StateFetcher {
 public:
  StateFetcher(Context& context, Archive& archive, const Disk& disk, const ObjectReceiver& receiver)
      : context_(context), archive_(archive), disk_(disk), receiver_(receiver) {}

  // Returns the bytes once they are here. A fetch continues while it is asked for before each
  // AddRequests.
  SharedBytes Fetch(const StateSource& source);
  void OnObject(const ReceivedObject& object);
  void AddRequests(ObjectSources& requests);
  // The states that have arrived, or of which bytes are arriving.
  std::vector<Digest> ListIncomingStates() const;

 private:
  struct Transfer {
    StateSource source;
    bool is_requested = true;
    WorkerName donor;
    size_t received_size = 0;
    Time last_progress_time{};
    Time last_arrival_time = Time::min();  // Unlike the above, not reset by a change of donor.
    Duration timeout{};
    SharedBytes bytes;
  };

  void SelectDonor(Transfer& transfer, size_t received_size) const;

  Context& context_;
  Archive& archive_;
  const Disk& disk_;
  const ObjectReceiver& receiver_;
  std::map<ObjectKey, Transfer> transfers_;
};

}  // namespace farpipe
