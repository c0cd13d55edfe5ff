#include "serve/offline/read_service.hpp"

#include <algorithm>

#include "model/shares/stripe_names.hpp"
#include "storage/store/host_budgets.hpp"

namespace halvard::offline {

/// An instrument's part of the archive, as of the last survey. Only the reading thread touches it.
struct ReadService::View {
  std::shared_ptr<archive::Directory> directory;
  std::string instrument;
  std::map<std::string, std::unique_ptr<archive::StreamFiles>> streams;

  ArchiveSummary survey() {
    ArchiveSummary found;
    for (const auto& [stream, files] : directory->streams.now()) {
      if (!stream.starts_with(instrument + "/")) continue;
      if (pieces::is_stripe(stream) && files->bytes() == 0) continue;
      found.held[stream] = (streams[stream] = files->reader())->held();
    }
    auto known = archive::load_deletions(*directory->files, directory->path, instrument);
    found.deletions = std::move(known.all);
    found.late_batches = std::move(known.late_batches);
    return found;
  }

  ReadReply read(const ReadRequest& request) const {
    if (request.description) {
      return {.description = cluster::read_description_files(
                  cluster::descriptions_in(directory->path), instrument)};
    }
    if (request.totals_of) {
      return {.offset = marked_totals(*directory->files, directory->path, instrument,
                                      *request.totals_of)};
    }
    if (!streams.contains(request.stream)) return {};
    archive::StreamFiles& files = *streams.at(request.stream);
    if (request.last_within) return {.offset = files.last_within(*request.last_within)};
    ReadReply reply{files.read(request.offsets.begin, ReadRequest::kMaxBytes, request.offsets.end)};
    if (request.digests) digest(reply.entries);
    return reply;
  }
};

void ReadService::adopt(std::unique_ptr<Link> link, const Message& first) {
  const std::optional<SurveyRequest> opening = decode<SurveyRequest>(first.body);
  if (!opening || find_(opening->instrument) == nullptr) return;
  const auto caller = callers_.insert(
      callers_.begin(),
      {std::move(link), std::make_shared<View>(View{directory_, opening->instrument})});
  const auto take = [this, caller](const Message& message) {
    auto& requests = caller->requests;
    if (requests.size() == kMaxOpenReads ||
        !dispatch(
            message, [&](const SurveyRequest& /*again*/) { requests.emplace_back(); },
            [&](ReadRequest request) { requests.emplace_back(std::move(request)); })) {
      callers_.erase(caller);
    } else if (!serving_.waiting()) {
      serve_next();
    }
  };
  caller->link->on_close = [this, caller](const std::string& /*reason*/) {
    callers_.erase(caller);
  };
  caller->link->on_message = take;
  take(first);
}

void ReadService::serve_next() {
  const auto next =
      std::ranges::find_if(callers_, [](const Caller& one) { return !one.requests.empty(); });
  if (next == callers_.end()) return;
  callers_.splice(callers_.end(), callers_, next);
  const std::optional<ReadRequest>& request = next->requests.front();
  // It stays empty after a failure, and another copy serves.
  const auto reply =
      std::make_shared<Packet>(request ? Packet::of(ReadReply()) : Packet::of(ArchiveSummary()));
  const auto work = [view = next->view, request, reply] {
    const store::StandingScope spare(store::Standing::kSpare);
    try {
      *reply = request ? Packet::of(view->read(*request)) : Packet::of(view->survey());
    } catch (const std::runtime_error&) {
      return;
    }
  };
  const auto done = [this, view = next->view, reply] {
    const auto caller = std::ranges::find(callers_, view, &Caller::view);
    if (caller != callers_.end()) {
      caller->requests.pop_front();
      caller->link->send_packet(std::move(*reply));
    }
    serve_next();
  };
  serving_ = offload_in_ ? offload_in_("reads", work, done) : env_.offload(work, done);
}

}  // namespace halvard::offline
