#include "serve/offline/remote_archives.hpp"

#include <algorithm>
#include <future>

#include "serve/offline/archiver_patience.hpp"

namespace halvard::offline {
namespace {

bool has_events_left(const Address& /*from*/, const ReadReply& reply) {
  return !reply.entries.empty() && reply.entries.front().deleted == 0;
}

}  // namespace

RemoteArchives::RemoteArchives(const shell::Network& network, std::vector<Address> archivers,
                               const Instrument& instrument)
    : network_(network),
      archivers_(std::move(archivers)),
      frame_stream_(instrument.frame_stream()),
      env_("recount", network),
      links_(env_, archivers_, instrument.name,
             [this](ArchiverLinks::Surveys surveys) {
               const std::lock_guard lock(mutex_);
               surveys_ = std::move(surveys);
             }),
      loop_([this] { env_.run(); }) {}

RemoteArchives::~RemoteArchives() {
  env_.post([this] { env_.stop(); });
  loop_.join();
}

void RemoteArchives::survey(Wait wait) {
  const std::lock_guard lock(surveying_);
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> surveyed = done->get_future();
  env_.post([this, wait, done] { links_.survey(wait, [done] { done->set_value(); }); });
  surveyed.wait();
}

ArchiverLinks::Surveys RemoteArchives::surveys() const {
  const std::lock_guard lock(mutex_);
  return surveys_;
}

std::vector<Address> RemoteArchives::silent() const {
  std::vector<Address> found = archivers_;
  std::erase_if(found, [heard = surveys()](const Address& one) { return heard.contains(one); });
  return found;
}

std::map<Address, log::Ranges> RemoteArchives::held(const std::string& stream) const {
  std::map<Address, log::Ranges> found;
  for (const auto& [address, survey] : surveys()) {
    if (survey->held.contains(stream)) found[address] = survey->held.at(stream);
  }
  return found;
}

std::vector<ReadReply> RemoteArchives::ask(ArchiverLinks::Question question) {
  const auto done = std::make_shared<std::promise<std::vector<ReadReply>>>();
  std::future<std::vector<ReadReply>> replies = done->get_future();
  env_.post([this, question = std::move(question), done] {
    links_.ask(question, [done](std::vector<ReadReply> all) { done->set_value(std::move(all)); });
  });
  return replies.get();
}

std::vector<log::Entry> RemoteArchives::read(const std::string& stream, store::OffsetRange offsets,
                                             Detail detail) {
  ArchiverLinks::Question question{
      {stream, offsets, detail == Detail::kDigest}, {}, has_events_left};
  for (const auto& [address, ranges] : held(stream)) {
    if (log::contains(ranges, offsets.begin)) question.archivers.push_back(address);
  }
  std::vector<log::Entry> entries;
  for (ReadReply& reply : ask(std::move(question))) {
    if (!reply.entries.empty()) entries = std::move(reply.entries);
  }
  return entries;
}

std::optional<cluster::DescriptionFiles> RemoteArchives::description() {
  ArchiverLinks::Question question{
      {.description = true}, {}, [](const Address& /*from*/, const ReadReply& reply) {
        return reply.description.has_value();
      }};
  for (const auto& [address, survey] : surveys()) {
    if (!survey->held.empty()) question.archivers.push_back(address);
  }
  for (ReadReply& reply : ask(std::move(question))) {
    if (reply.description) return std::move(reply.description);
  }
  return std::nullopt;
}

std::vector<log::Entry> RemoteArchives::digest_at(const Address& archiver,
                                                  const std::string& stream, Offset offset) {
  std::vector<ReadReply> replies =
      ask({{stream, {offset, offset + 1}, true}, {archiver}, has_events_left, kPatienceForOne});
  return replies.empty() ? std::vector<log::Entry>() : std::move(replies.front().entries);
}

std::optional<Offset> RemoteArchives::latest_offset(ArchiverLinks::Question question) {
  for (const auto& [address, ranges] : held(question.request.stream)) {
    question.archivers.push_back(address);
  }
  std::optional<Offset> latest;
  for (const ReadReply& reply : ask(std::move(question))) latest = std::max(latest, reply.offset);
  return latest;
}

std::optional<Offset> RemoteArchives::last_within(const std::string& stream, Pulse pulse) {
  // Another copy can do better only if it has an entry where this one has a hole.
  const auto settles = [copies = held(stream)](const Address& from, const ReadReply& reply) {
    const Offset next = reply.offset ? *reply.offset + 1 : Offset{};
    if (copies.contains(from) && log::contains(copies.at(from), next)) return true;
    return std::ranges::all_of(copies, [next](const auto& copy) {
      return copy.second.empty() || copy.second.back().end <= next;
    });
  };
  return latest_offset({{.stream = stream, .last_within = pulse}, {}, settles});
}

std::optional<Offset> RemoteArchives::totals_of(RunId run) {
  const auto settles = [](const Address& /*from*/, const ReadReply& reply) {
    return reply.offset > Offset{};
  };
  return latest_offset({{.stream = frame_stream_, .totals_of = run}, {}, settles});
}

}  // namespace halvard::offline
