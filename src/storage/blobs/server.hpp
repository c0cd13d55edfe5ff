#pragma once

#include <list>
#include <memory>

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

  void put(Caller& caller, const Put& request);
  void get(Caller& caller, const Get& request);

  Env& env_;
  std::shared_ptr<Shared> shared_;
  std::list<Caller> callers_;
};

}  // namespace halvard::blobs
