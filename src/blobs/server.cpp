#include "blobs/server.hpp"

#include <atomic>

#include "blobs/messages.hpp"

namespace halvard::blobs {
namespace {

/// While this much waits for a slow disk, puts are refused, and their clients try another node.
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

}  // namespace

/// What the background work touches, which may outlive the server.
struct Server::Shared {
  std::shared_ptr<Shelf> shelf;
  std::atomic<size_t> queued_bytes = 0;
  std::atomic<uint64_t> puts = 0;
  std::atomic<uint64_t> put_bytes = 0;
  std::atomic<uint64_t> refused = 0;
  std::atomic<uint64_t> gets = 0;

  bool store(const Put& put) {
    const bool held =
        checksum(put.data.span()) == put.sum && shelf->put(put.name, {put.version, put.data});
    ++(held ? puts : refused);
    if (held) put_bytes += put.data.size();
    return held;
  }
};

Server::Server(Env& env, std::shared_ptr<Shelf> shelf)
    : env_(env), shared_(std::make_shared<Shared>()) {
  shared_->shelf = std::move(shelf);
}

bool Server::Session::handle(const Message& message) {
  if (request_.waiting()) return false;
  const std::shared_ptr<Shared>& shared = server_.shared_;
  const auto on_put = [&](const Put& put) {
    if (put.name.size() > kMaxNameBytes || shared->queued_bytes > kMaxQueuedBytes) {
      ++shared->refused;
      link_.send(PutReply{});
      return;
    }
    // The bytes stay counted for as long as the work is queued, whether or not it ever runs.
    shared->queued_bytes += put.data.size();
    const std::shared_ptr<PutReply> reply(new PutReply,
                                          [shared, size = put.data.size()](auto* old) {
                                            shared->queued_bytes -= size;
                                            std::default_delete<PutReply>()(old);
                                          });
    request_ = server_.env_.offload([shared, put, reply] { reply->held = shared->store(put); },
                                    [this, reply] { link_.send(*reply); });
  };
  const auto on_get = [&](const Get& get) {
    ++shared->gets;
    const auto reply = std::make_shared<GetReply>();
    request_ = server_.env_.offload(
        [shared, get, reply] {
          if (const std::optional<Blob> blob = shared->shelf->get(get.name, get.at_most)) {
            *reply = {true, blob->version, blob->data};
          }
        },
        [this, reply] { link_.send(*reply); });
  };
  return dispatch(message, on_put, on_get);
}

void Server::add_to(Report& report) const {
  report.metrics["blob_puts_total"] = static_cast<double>(shared_->puts);
  report.metrics["blob_put_bytes_total"] = static_cast<double>(shared_->put_bytes);
  report.metrics["blob_puts_refused_total"] = static_cast<double>(shared_->refused);
  report.metrics["blob_gets_total"] = static_cast<double>(shared_->gets);
}

}  // namespace halvard::blobs
