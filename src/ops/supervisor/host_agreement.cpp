#include "ops/supervisor/host_agreement.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.hpp"
#include "cluster/access/former_instruments.hpp"
#include "cluster/access/pending_edits.hpp"
#include "cluster/state/survey.hpp"
#include "ops/supervisor/etcd_member.hpp"
#include "ops/supervisor/etcd_starts.hpp"
#include "ops/supervisor/guessing.hpp"

namespace halvard::cluster {

HostAgreement::HostAgreement(shell::RealEnv& env, const Cluster& cluster, Meet meet,
                             std::function<void(const HostRecord&)> adopt, Meet learn)
    : env_(env),
      cluster_(cluster),
      meet_(std::move(meet)),
      adopt_(std::move(adopt)),
      learn_(std::move(learn)) {
  env_.answer(HostRecordRequest::kType, [this](const Message& message) {
    const auto request = decode<HostRecordRequest>(message.body).value_or(HostRecordRequest());
    if (!request.news.empty()) hear(request.news);
    if (request.etcd_start) {
      saving_ = env_.offload(std::bind_front(save_start, cluster_, *request.etcd_start), [] {});
    }
    HostRecord own = own_record();
    own.etcd_disks = etcd_disks_with_data(cluster_);
    std::ranges::copy(pending_edits(cluster_.run_directory()), back_inserter(own.pending_edits));
    return Packet::of(own);
  });
}

HostRecord HostAgreement::own_record() const {
  HostRecord own = record_of(cluster_);
  own.guessed = outside_ || is_guessing(cluster_);
  return own;
}

void HostAgreement::compare() {
  std::vector<std::string> hosts = other_hosts(cluster_);
  if (unasked_.empty()) unasked_ = hosts;
  if (!std::exchange(first_, false) && !record_of(cluster_).agreed) {
    std::erase_if(hosts, [&](const std::string& host) { return !differing_.contains(host); });
  }
  hosts.resize(std::min(hosts.size(), kHostsAskedAtOnce));
  if (!unasked_.empty()) {
    if (std::ranges::count(hosts, unasked_.back()) == 0) hosts.push_back(unasked_.back());
    unasked_.pop_back();
  }
  asking_ = start_asking_hosts(env_, hosts, kHostAnswerLimit, [this](const HostRecords& records) {
    differing_.clear();
    hear(records);
  });
}

void HostAgreement::announce_change() {
  const HostRecordRequest request{.news = {{cluster_.host, own_record()}}};
  announcing_ = start_asking_hosts(
      env_, other_hosts(cluster_), kHostAnswerLimit, [](const HostRecords& /*theirs*/) {}, request);
}

void HostAgreement::hear(const HostRecords& records) {
  if (is_guessing(cluster_)) return;
  HostRecord own = record_of(cluster_);
  for (const auto& [host, record] : without_guesses(records)) {
    meet_(host, record);
    const bool better = record.cluster == own.cluster && supersedes(record, own, cluster_.facility);
    if (better && places_fit(cluster_.facility, record.places)) {
      adopt_(record);
      own = record_of(cluster_);
    }
    if (lacks_former(own, record)) learn_(host, record);
    differing_.erase(host);
    if (!difference(own, record).empty()) differing_[host] = record;
    if (record.cluster == own.cluster) weigh_change(own, host, record);
  }
}

void HostAgreement::weigh_change(const HostRecord& own, const std::string& host,
                                 const HostRecord& other) {
  if (!own.agreed || other.places != own.places) return;
  if (std::exchange(weighed_, own.places) != own.places) agreeing_ = {cluster_.host};
  agreeing_.insert(host);
  if (!other.agreed || is_agreed(own.agreed->places, own.places, agreeing_))
    note_agreed_places(cluster_, std::nullopt);
}

bool HostAgreement::lacks_former(const HostRecord& own, const HostRecord& other) const {
  return own.cluster == other.cluster && !news_of_former(cluster_.facility, other.former).empty();
}

std::string HostAgreement::difference(const HostRecord& own, const HostRecord& other) const {
  if (own.cluster != other.cluster) {
    return "another cluster's data directory, so their processes refuse each other. Start the "
           "host that is wrong on its own directory, or on an empty one";
  }
  for (const auto& [name, digest] : own.descriptions) {
    if (!other.descriptions.contains(name) || other.descriptions.at(name) == digest) continue;
    return fmt::format(
        "another description of '{0}', so their processes refuse each other for it. On the host "
        "that is wrong, stop `halvard up`, delete instruments/{0}.toml in its data directory, and "
        "start it with the right facility file",
        name);
  }
  if (lacks_former(own, other)) {
    return "the description of an instrument that has left the facility file. This one cannot "
           "fetch "
           "or save it, and its `halvard up` prints why";
  }
  const std::vector<std::string> keys = differing_keys(own.keys, other.keys);
  if (own.places == other.places && keys.empty()) return {};
  return fmt::format(
      "other {}. Give every host the same facility file, and run `halvard reload --all`",
      own.places == other.places ? fmt::format("values for {}", fmt::join(keys, ", "))
                                 : "hosts for some processes");
}

Report HostAgreement::report() const {
  const HostRecord own = record_of(cluster_);
  std::map<std::string, std::vector<std::string>> hosts;
  for (const auto& [host, record] : differing_) hosts[difference(own, record)].push_back(host);
  hosts.erase("");
  Report part{.name = kHostsPart};
  part.metrics[kPlacesDigest] = static_cast<uint32_t>(checksum(encode(own.places).span()));
  for (const auto& [what, names] : hosts) {
    part.problems.push_back(fmt::format("Unlike this host, {} {} {}.", fmt::join(names, ", "),
                                        names.size() == 1 ? "has" : "have", what));
  }
  return part;
}

}  // namespace halvard::cluster
