#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "runtime/env.hpp"
#include "runtime/role.hpp"
#include "storage/blobs/blob_store.hpp"
#include "storage/blobs/messages.hpp"

namespace halvard::blobs {

/// Answers blob clients on a log node. The blob store is only touched through `Env::offload`.
class Server {
 public:
  Server(Env& env, std::shared_ptr<BlobStore> blob_store);

  /// Takes over a link and its first message. Anything but a blob request closes the link.
  void adopt(std::unique_ptr<Link> link, const Message& first);
  /// Adds its metrics to the log node's.
  void add_to(Report& report) const;

 private:
  struct Shared;
  struct Caller {
    std::unique_ptr<Link> link;
    Pending request;
  };

  struct QueuedPut {
    Put request;
    std::shared_ptr<void> counted;
    bool held = false;
  };

  void put(Caller& caller, const Put& request);
  void store_soon();
  void get(Caller& caller, const Get& request);

  Env& env_;
  std::shared_ptr<Shared> shared_;
  std::list<Caller> callers_;
  /// The puts that have not begun, and what answers each.
  std::vector<QueuedPut> gathered_;
  std::vector<std::function<void(bool)>> answers_;
  Pending storing_;
};

}  // namespace halvard::blobs
