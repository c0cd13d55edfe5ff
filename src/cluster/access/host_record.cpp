#include "cluster/access/host_record.hpp"

#include <algorithm>
#include <random>
#include <ranges>

#include "base/error.hpp"
#include "cluster/access/label.hpp"
#include "cluster/access/spare_files.hpp"
#include "cluster/access/token_suspension.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

std::filesystem::path agreed_places_file(const Cluster& cluster) {
  return cluster.data / "agreed-places";
}

std::optional<AgreedPlaces> read_agreed_places(const Cluster& cluster) {
  try {
    return decode<AgreedPlaces>(Bytes::copy_of(shell::read_file(agreed_places_file(cluster))));
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

void note_agreed_places(const Cluster& cluster, const std::optional<AgreedPlaces>& agreed) {
  if (agreed) return write_despite_full_disk(agreed_places_file(cluster), encode(*agreed).text());
  std::error_code absent;
  std::filesystem::remove(agreed_places_file(cluster), absent);
}

HostRecord record_of(const Cluster& cluster) {
  std::map<std::string, uint32_t> makeups;
  for (const Instrument& instrument : cluster.facility.instruments) {
    if (instrument.makeup > 0) makeups[instrument.name] = instrument.makeup;
  }
  return {.cluster = cluster.identity,
          .places = places_of(cluster.facility),
          .changes = read_label(cluster.data).value_or(Label()).serial,
          .descriptions = cluster.descriptions,
          .agreed = read_agreed_places(cluster),
          .former = cluster.facility.former,
          .hosts = cluster.facility.host_names(),
          .makeups = std::move(makeups),
          .level = read_level(cluster.data),
          .keys = shared_keys(cluster.facility),
          .suspends_tokens = suspends_tokens(cluster.data)};
}

bool supersedes(const HostRecord& record, const HostRecord& other, const Facility& facility) {
  // The places themselves break a tie, so that all hosts come to the same. Fewer log nodes win it,
  // since a host that has more adds those again, and no other change is lost.
  const auto rank = [&](const HostRecord& one) {
    const auto logs = one.places.contains("log") ? std::ssize(one.places.at("log")) : 0;
    return std::tuple(places_fit(facility, one.places), one.changes, -logs, one.places);
  };
  return rank(record) > rank(other);
}

std::optional<HostRecord> prevailing(const HostRecords& records, const Facility& facility) {
  const auto all = records | std::views::values;
  const auto followers = [&](const HostRecord& record) {
    return std::pair(std::ranges::count(all, record.cluster, &HostRecord::cluster), record.cluster);
  };
  if (records.empty()) return std::nullopt;
  return std::ranges::max(all, [&](const HostRecord& a, const HostRecord& b) {
    if (a.guessed != b.guessed) return a.guessed;
    return a.cluster != b.cluster ? followers(a) < followers(b) : supersedes(b, a, facility);
  });
}

std::shared_ptr<void> start_asking_hosts(shell::RealEnv& env, const std::vector<std::string>& hosts,
                                         Duration limit, std::function<void(HostRecords)> done,
                                         const HostRecordRequest& request) {
  struct Asking {
    std::map<std::string, std::unique_ptr<Link>> waiting;
    HostRecords answers;
    Pending end;
  };
  const auto asking = std::make_shared<Asking>();
  const auto end_after = [&env, &state = *asking, done = std::move(done)](Duration delay) {
    state.end = env.after(delay, [&state, done] {
      state.waiting.clear();
      done(std::move(state.answers));
    });
  };
  for (const std::string& host : hosts) {
    const auto leave = [&state = *asking, host, end_after](const std::string& /*reason*/) {
      state.waiting.erase(host);
      if (state.waiting.empty()) end_after({});
    };
    Link& link = *(asking->waiting[host] = env.dial(supervisor_address(host)));
    link.on_close = leave;
    link.on_message = [&state = *asking, host, leave](const Message& message) {
      (void)dispatch(message, [&](HostRecord record) { state.answers[host] = std::move(record); });
      leave({});
    };
    link.send(request);
    // An `up` that has no record answers only this.
    link.send(ReportRequest{});
  }
  end_after(hosts.empty() ? Duration() : limit);
  return asking;
}

HostRecords ask_hosts(Cluster cluster, const std::vector<std::string>& hosts, Duration limit,
                      const HostRecordRequest& request) {
  cluster.file.clear();
  cluster.host.clear();
  shell::RealEnv env("host", cluster.network());
  std::optional<HostRecords> answers;
  const auto asking = start_asking_hosts(
      env, hosts, limit, [&answers](HostRecords found) { answers = std::move(found); }, request);
  env.run_until([&] { return answers.has_value(); });
  return std::move(answers).value_or(HostRecords());
}

std::vector<std::string> other_hosts(const Cluster& cluster) {
  std::vector<std::string> hosts = cluster.facility.host_names();
  std::erase(hosts, cluster.host);
  std::ranges::shuffle(hosts, std::random_device());
  return hosts;
}

std::vector<std::string> few_other_hosts(const Cluster& cluster) {
  std::vector<std::string> hosts = other_hosts(cluster);
  hosts.resize(std::min(hosts.size(), kHostsAskedAtOnce));
  return hosts;
}

HostRecords ask_other_hosts(const Cluster& cluster) {
  const std::vector<std::string> all = other_hosts(cluster);
  const std::vector<std::string> few = few_other_hosts(cluster);
  HostRecords records = ask_hosts(cluster, few);
  if (2 * records.size() < few.size() && few.size() < all.size()) records = ask_hosts(cluster, all);
  return records;
}

}  // namespace halvard::cluster
