#include "storage/blobs/server.hpp"

#include <atomic>
#include <utility>

namespace halvard::blobs {
namespace {

/// While this much waits for a slow disk, puts are refused, and their clients try another node.
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;
/// Puts wait this long, so that several share the wake-ups of two threads. No frame waits for one.
constexpr Duration kGathering = 25ms;

}  // namespace

/// What the background work touches, which may outlive the server.
struct Server::Shared {
  std::shared_ptr<BlobStore> blob_store;
  std::atomic<size_t> queued_bytes = 0;
  std::atomic<uint64_t> puts = 0;
  std::atomic<uint64_t> put_bytes = 0;
  std::atomic<uint64_t> refused = 0;
  std::atomic<uint64_t> gets = 0;

  bool store(const Put& put) {
    const bool held =
        checksum(put.data.span()) == put.sum && blob_store->put(put.name, {put.version, put.data});
    ++(held ? puts : refused);
    if (held) put_bytes += put.data.size();
    return held;
  }
};

Server::Server(Env& env, std::shared_ptr<BlobStore> blob_store)
    : env_(env), shared_(std::make_shared<Shared>()) {
  shared_->blob_store = std::move(blob_store);
}

void Server::adopt(std::unique_ptr<Link> link, const Message& first) {
  const auto caller = callers_.insert(callers_.end(), Caller{std::move(link)});
  caller->link->on_close = [this, caller](const std::string&) { callers_.erase(caller); };
  const auto serve = [this, caller](const Message& message) {
    const bool valid = !caller->request.waiting() &&
                       dispatch(
                           message, [&](const Put& request) { put(*caller, request); },
                           [&](const Get& request) { get(*caller, request); });
    if (!valid) callers_.erase(caller);
  };
  caller->link->on_message = serve;
  serve(first);
}

void Server::put(Caller& caller, const Put& request) {
  if (request.name.size() > kMaxNameBytes || shared_->queued_bytes > kMaxQueuedBytes) {
    ++shared_->refused;
    caller.link->send(PutReply{});
    return;
  }
  // The bytes stay counted for as long as the work is queued, whether or not it ever runs.
  shared_->queued_bytes += request.data.size();
  const std::shared_ptr<void> counted(nullptr, [shared = shared_, size = request.data.size()](
                                                   void*) { shared->queued_bytes -= size; });
  auto [handle, answer] =
      Pending::guard(std::function([&caller](bool held) { caller.link->send(PutReply{held}); }));
  caller.request = std::move(handle);
  gathered_.push_back({request, counted});
  answers_.push_back(std::move(answer));
  store_soon();
}

void Server::store_soon() {
  if (gathered_.empty() || storing_.waiting()) return;
  storing_ = env_.after(kGathering, [this] {
    const auto puts = std::make_shared<std::vector<QueuedPut>>(std::exchange(gathered_, {}));
    const auto work = [shared = shared_, puts] {
      for (QueuedPut& put : *puts) put.held = shared->store(put.request);
    };
    storing_ = env_.offload(work, [this, puts, answers = std::exchange(answers_, {})] {
      for (size_t put = 0; put < answers.size(); ++put) answers[put]((*puts)[put].held);
      store_soon();
    });
  });
}

void Server::get(Caller& caller, const Get& request) {
  if (!request.bare) ++shared_->gets;
  const auto reply = std::make_shared<GetReply>();
  caller.request = env_.offload(
      [shared = shared_, request, reply] {
        BlobStore& blobs = *shared->blob_store;
        if (const std::optional<Blob> blob = request.bare
                                                 ? blobs.newest(request.name)
                                                 : blobs.get(request.name, request.at_most)) {
          *reply = {true, blob->version, request.bare ? Bytes() : blob->data};
        }
      },
      [&caller, reply] { caller.link->send(*reply); });
}

void Server::add_to(Report& report) const {
  report.metrics["blob_puts_total"] = static_cast<double>(shared_->puts);
  report.metrics["blob_put_bytes_total"] = static_cast<double>(shared_->put_bytes);
  report.metrics["blob_puts_refused_total"] = static_cast<double>(shared_->refused);
  report.metrics["blob_gets_total"] = static_cast<double>(shared_->gets);
}

}  // namespace halvard::blobs
