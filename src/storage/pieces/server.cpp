#include "storage/pieces/server.hpp"

#include <algorithm>

#include "runtime/durations.hpp"
#include "storage/pieces/cutting.hpp"
#include "storage/pieces/plan.hpp"
#include "storage/pieces/receipts.hpp"
#include "storage/pieces/shelving.hpp"

namespace halvard::pieces {
namespace {

/// A piece is not passed on to a host that has this much queued. The source sends it elsewhere if
/// it has to.
constexpr size_t kMaxRelayBacklogBytes = size_t{8} << 20;

}  // namespace

Server::Server(Env& env, store::Store& store, log::Roster roster)
    : env_(env),
      store_(store),
      roster_(std::move(roster)),
      journal_(store),
      restart_(env, roster_),
      trimmer_(env, roster_, store, journal_, restart_),
      callers_(env, std::bind_front(&Server::handle, this)) {}

bool Server::handle(Callers::Id id, Link& link, const Message& message) {
  bool accepted = false;
  const bool understood = dispatch(
      message,
      [&](Put request) {
        accepted = may_send(link, request.label.name.stream) && put(link, std::move(request));
      },
      [&](Fetch request) { accepted = fetch(id, link, std::move(request)); },
      [&](Overdue offer) { accepted = third_copies_.hear(std::move(offer)); },
      [&](const FetchOverdue& request) {
        accepted = callers_.keep(id, third_copies_.serve(link, request));
      },
      [&](const Echo& request) {
        accepted = true;
        link.send(request);
      },
      [&](const Watch& request) {
        accepted = may_send(link, request.stream);
        if (accepted) watch(id, link, request);
      });
  return understood && accepted;
}

bool Server::may_send(const Link& link, const std::string& stream) const {
  return takes_pieces(roster_, stream) &&
         link.peer_may(Right::kSend, std::string_view(stream).substr(0, stream.find('/')));
}

void Server::watch(Callers::Id id, Link& link, const Watch& request) {
  auto& watchers = watchers_[request.stream];
  std::erase_if(watchers,
                [this](const auto& item) { return callers_.find(item.first) == nullptr; });
  watchers[id] = request.first.life;
  restart_.hear_source(request.stream, {request.first.life, request.unsent - 1});
  for (const Label& label : journal_.unsettled(request.stream, request.first)) {
    link.send(receipt_for(label, true));
  }
  // So that the first window does not wait for handshakes.
  for (const Stripe& stripe : roster_.layouts.at(request.stream).stripes) {
    if (std::ranges::count(stripe.keepers, env_.address()) == 0) continue;
    for (const Address& host : stripe.keepers) {
      if (host != env_.address()) relays_of(request.stream).dial(host);
    }
  }
}

Links& Server::relays_of(const std::string& stream) {
  return relays_.try_emplace(stream.substr(0, stream.find('/')), env_, Links::Events())
      .first->second;
}

bool Server::put(Link& link, Put request) {
  const Label& label = request.label;
  const auto is_peer = [this](const Address& host) {
    return host != env_.address() && std::ranges::count(roster_.logs, host) != 0;
  };
  if (label.name.stripe >= kMaxStripes || request.others.size() >= kCopies ||
      request.readers.size() > kCopies)
    return false;
  std::optional<log::Entry> entry = entry_of(label, request.blocks);
  // Only an archiver can release a piece.
  if (!entry || archivers_of(roster_, segment_of(label.name).stream).empty()) {
    send_receipt(label, false);
    return true;
  }
  shelve(env_.shelf(), label.name, entry->body, entry->block_ends);
  if (request.backlog) busy_until_ = env_.now() + kReviewInterval;
  writing_.try_emplace(key_of(label.name), Writing{env_.now()});
  journal_.put(label, std::move(*entry),
               [this, label](bool synced) { finish_writing(label, synced); });
  request.others.insert(request.others.end(), request.readers.begin(), request.readers.end());
  if (request.others.empty()) return true;
  const Packet onward = Packet::of(Put{label, {}, std::move(request.blocks), request.backlog});
  Links& relays = relays_of(label.name.stream);
  NotPassedOn missed{label.name.mark.sequence, label.name.stripe};
  for (const Address& host : request.others) {
    if (is_peer(host) && relays.up(host) && relays.backlog_bytes(host) < kMaxRelayBacklogBytes) {
      relays.send(host, onward);
    } else {
      missed.hosts.push_back(host);
    }
  }
  not_passed_on_ += missed.hosts.size();
  if (!missed.hosts.empty()) link.send(missed);
  return true;
}

Receipt Server::receipt_for(const Label& label, bool synced) const {
  return {label.name.mark.sequence, label.name.stripe,
          synced ? sign(roster_.secret, env_.address(), label) : 0};
}

void Server::send_receipt(const Label& label, bool synced) {
  if (!synced) ++refused_;
  for (const auto& [id, life] : watchers_[label.name.stream]) {
    Link* const link = callers_.find(id);
    if (link != nullptr && life == label.name.mark.life) link->send(receipt_for(label, synced));
  }
}

void Server::finish_writing(const Label& label, bool synced) {
  send_receipt(label, synced);
  if (const auto writing = writing_.extract(key_of(label.name))) {
    for (const auto& fetch : writing.mapped().fetches) fetch();
  }
}

bool Server::fetch(Callers::Id id, Link& link, Fetch request) {
  const auto found = request.shares_disk ? writing_.find(key_of(request.name)) : writing_.end();
  if (found == writing_.end() || env_.now() >= found->second.since + kSyncAwaited) {
    return answer(id, link, std::move(request));
  }
  Writing& writing = found->second;
  auto [handle, resume] = Pending::guard(std::function(
      [this, id, &link, request = std::move(request)] { answer(id, link, request); }));
  writing.fetches.push_back(std::move(resume));
  writing.limit = env_.after(writing.since + kSyncAwaited - env_.now(), [&writing] {
    for (const auto& fetch : writing.fetches) fetch();
  });
  return callers_.keep(id, std::move(handle));
}

bool Server::answer(Callers::Id id, Link& link, Fetch request) {
  const Name& name = request.name;
  if (request.shares_disk && takes_pieces(roster_, name.stream) && name.stripe < kMaxStripes) {
    if (const auto where = store_.share(segment_of(name), Offset{name.mark.sequence})) {
      link.send(Fetched{.id = request.id, .busy = is_busy(), .where = where});
      return true;
    }
  }
  const auto send = [this, &link, fetch = request.id,
                     ranges = std::move(request.ranges)](const log::Entry* entry) {
    Fetched fetched{.id = fetch, .busy = is_busy()};
    if (entry != nullptr) fetched.parts = cut_ranges(*entry, ranges);
    for (const Bytes& part : fetched.parts) bytes_served_ += part.size();
    link.send(fetched);
  };
  return callers_.keep(id, journal_.read(name, request.to_archive, send));
}

// Only the archive frees the disk, so it does not give way once half is used.
bool Server::is_busy() const {
  return env_.now() < busy_until_ && store_.space() == store::Space::kPlenty &&
         store_.used_bytes() < store_.free_bytes();
}

void Server::add_to(Report& report) const {
  const auto add = [&](const char* name, uint64_t value) {
    report.metrics[name] = static_cast<double>(value);
  };
  add("pieces_received_bytes_total", journal_.bytes_stored());
  add("pieces_sent_bytes_total", bytes_served_);
  add("pieces_refused_total", refused_);
  add("pieces_not_passed_on_total", not_passed_on_);
  add("pieces_copied_late_total", third_copies_.taken());
  trimmer_.add_to(report);
  restart_.add_to(report);
}

}  // namespace halvard::pieces
