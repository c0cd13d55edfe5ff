#include "archive/many_hosts.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/check.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/placement/places.hpp"
#include "model/instrument/load.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/archive/archiver.hpp"
#include "storage/archive/messages.hpp"
#include "storage/log/archiver_order.hpp"

namespace halvard::archive {
namespace {

constexpr double kEntryBytesPerShare = 800;
/// That of the smallest stripes, so that such a term is about one chunk.
constexpr uint64_t kLeastEntryBytes = 8000;
/// Frames are 6% of an instrument's events, of which each of its 200 shares has an equal part.
constexpr double kSharesOfFrames = 12;
constexpr size_t kPlayedStreams = 17;
/// Repair rests for half of the time, and so one copies from another at 115 MB/s through two such.
constexpr double kPortBytesPerSecond = 460e6;
/// For so long the others wait for an archiver that is silent.
constexpr Duration kAwaited = 10s;

std::string instrument_text(size_t number, size_t banks) {
  std::string text = fmt::format(
      "[[instrument]]\nname = 'i{}'\npulse_hz = 60\nhistogram = [{{ name = 'image' }}]\n"
      "processes = {{ workers = 200, nodes = 40, mergers = 8 }}\n",
      number);
  for (size_t bank = 0; bank < banks; ++bank) {
    text += fmt::format("[[instrument.bank]]\nname = 'b{}'\nwidth = 8\nheight = 8\nfirst_id = {}\n",
                        bank, bank * 64);
  }
  return text;
}

cluster::Facility facility_of(const ManyHosts::Shape& shape) {
  std::string text = fmt::format("[cluster]\ncredentials = 'c'\nhosts = 'h[1-{}]'\n", shape.hosts);
  for (size_t rack = 0; rack < shape.racks; ++rack) {
    text += fmt::format("racks.r{} = 'h[{}-{}]'\n", rack, rack * shape.hosts / shape.racks + 1,
                        (rack + 1) * shape.hosts / shape.racks);
  }
  for (size_t number = 0; number < shape.instruments; ++number) text += instrument_text(number, 8);
  cluster::Facility facility = cluster::load_facility(toml::parse(text));
  cluster::keep_places(facility, {});
  return facility;
}

}  // namespace

ManyHosts::ManyHosts(Shape shape) : shape_(shape) {
  spdlog::set_level(spdlog::level::off);
  const cluster::Facility facility = facility_of(shape);
  const log::Roster planned = facility.roster();
  logs_.emplace(world_, 3, planned.archivers);
  roster_ = logs_->roster();
  roster_.archiver_sites = planned.archiver_sites;
  roster_.term_entries = shape.hands_on ? shape.term_entries : 0;
  for (double traffic = 1; const Instrument& instrument : facility.instruments) {
    add_streams(facility, instrument, std::exchange(traffic, traffic * shape.falloff));
  }
  for (size_t host = 0; host < shape.hosts; ++host) add_archiver(host);
  Env& writer = world_.add_client("writer");
  for (const Address& address : roster_.archivers) {
    Link& link = *operators_links_.emplace_back(writer.dial(address));
    link.on_message = [](const Message& /*holdings*/) {};
    link.on_close = [](const std::string& /*reason*/) {};
  }
  client_ = log::make_client(writer, logs_->roster());
  for (auto& [name, stream] : streams_) {
    stream.writer = client_->write(
        name, {[&open = stream.open](Offset, const auto&) { open = true; }, [](Offset) {}, [] {}});
  }
  const auto all_open = [this] {
    return std::ranges::all_of(streams_ | std::views::values, &Played::open);
  };
  HALVARD_CHECK(world_.run_until(all_open, 10s));
}

void ManyHosts::add_streams(const cluster::Facility& facility, const Instrument& instrument,
                            double traffic) {
  const log::Roster planned = facility.roster();
  const Instrument& played = instruments_.emplace_back(
      parse_instrument(instrument_text(instruments_.size(), kPlayedStreams + 8)));
  SourceIndex next = kTimingSource;
  const auto add = [&](const std::string& stream, double shares) {
    const std::string name = played.stream_of(++next);
    roster_.keepers[name] = planned.keepers.at(stream);
    streams_[name].entry_bytes = kEntryBytesPerShare * shares * traffic;
  };
  add(instrument.frame_stream(), kSharesOfFrames);
  for (SourceIndex source = kTimingSource + 1; source < instrument.sources.size(); ++source) {
    const pieces::Layout& layout = planned.layouts.at(instrument.stream_of(source));
    const std::vector<pieces::Stripe>& stripes = layout.stripes;
    for (uint32_t one = 0; one < stripes.size() && !layout.is_spare(stripes[one]); ++one) {
      const Share end =
          one + 1 < stripes.size() ? stripes[one + 1].first_share : Share{layout.shares};
      add(pieces::stripe_stream(instrument.stream_of(source), one), end - stripes[one].first_share);
    }
  }
}

void ManyHosts::add_archiver(size_t host) {
  disks_.push_back(std::make_shared<sim::MemoryFileSystem>());
  ports_.push_back({.bytes_per_second = kPortBytesPerSecond});
  world_.place(archiver(host), ports_.back());
  world_.add(archiver(host), [this, host](Env& env) -> std::shared_ptr<Role> {
    return make_archiver(env, {.directory = "archive",
                               .instruments = instruments_,
                               .roster = roster_,
                               .limit_bytes = uint64_t{1} << 32,
                               .kept_in_log_bytes = 0,
                               .chunk_limits = {.bytes = kLeastEntryBytes * shape_.term_entries,
                                                .entries = shape_.chunk_entries},
                               .file_system = disks_[host]});
  });
}

// One that gets so few events is idle, and writes seldom unless someone asks.
void ManyHosts::wake_archivers() {
  for (const auto& link : operators_links_) link->send(HoldingsRequest{});
}

void ManyHosts::play(size_t terms, Duration each) {
  for (; terms > 0; --terms, world_.run_for(each)) {
    wake_archivers();
    // The log keeps a stream's last entry, so a term closes only with the first of the next.
    const uint64_t end = (entries_ / shape_.term_entries + 1) * shape_.term_entries + 1;
    for (; entries_ < end; ++entries_) {
      for (auto& [name, stream] : streams_) {
        std::vector<uint64_t> words(static_cast<size_t>(stream.entry_bytes) / 8 + 1);
        std::ranges::generate(words, std::ref(world_.random()));
        const std::span bytes(reinterpret_cast<const uint8_t*>(words.data()), 8 * words.size());
        stream.writer->append({.reach = Pulse{entries_ + 1},
                               .head = stream.heads.emplace_back(Bytes::copy_of(bytes.first(8))),
                               .body = Bytes::copy_of(bytes)});
      }
    }
  }
}

std::vector<std::string> ManyHosts::refusals_by_pulse() {
  std::vector<std::string> refusals;
  for (const auto& [name, stream] : streams_) {
    for (Pulse pulse; pulse.value < entries_; ++pulse) {
      bool ended = false;
      const auto gone = [&](const std::string& sentence) {
        refusals.push_back(sentence);
        ended = true;
      };
      const auto reader = client_->read(
          {.stream = name, .from = pulse, .on_gone = gone},
          [&](const log::Delivery& entry) { ended = ended || entry.offset.value == pulse.value; });
      if (!world_.run_until([&] { return ended; }, 10s))
        refusals.push_back(fmt::format("Pulse {} of {} does not come.", pulse, name));
    }
  }
  return refusals;
}

double ManyHosts::metric(size_t host, const std::string& name) {
  const Role* const role = world_.find<Role>(archiver(host));
  return role == nullptr ? 0 : role->report().metrics[name];
}

double ManyHosts::sum(const std::string& name) {
  double all = 0;
  for (size_t host = 0; host < shape_.hosts; ++host) all += metric(host, name);
  return all;
}

bool ManyHosts::settle() {
  const auto state = [this] {
    return std::pair(sum("archive_written_bytes_total"), sum("archive_used_bytes"));
  };
  for (int round = 0; round < 100; ++round) {
    const auto before = state();
    wake_archivers();
    world_.run_for(5s);
    if (state() == before) return true;
  }
  return false;
}

void ManyHosts::weigh_bytes(size_t weight) {
  for (sim::Host& port : ports_) port.byte_weight = weight;
}

bool ManyHosts::is_planned(size_t host) const {
  return std::ranges::any_of(roster_.keepers, [&](const auto& stream) {
    return std::ranges::count(stream.second, archiver(host)) > 0;
  });
}

void ManyHosts::kill_with_disk(size_t host) {
  world_.kill(archiver(host), true);
  disks_[host] = std::make_shared<sim::MemoryFileSystem>();
}

std::optional<Duration> ManyHosts::lose(size_t host, Duration limit) {
  kill_with_disk(host);
  world_.run_for(kAwaited);
  const Instant began = world_.now();
  for (world_.run_for(1s); sum("archive_missing_entries") > 0; world_.run_for(250ms)) {
    if (world_.now() - began > limit) return std::nullopt;
  }
  return world_.now() - began;
}

void ManyHosts::take_archives_of(const ManyHosts& other) {
  for (size_t host = 0; host < shape_.hosts; ++host) {
    world_.kill(archiver(host));
    disks_[host] = other.disks_[host]->after_power_cut(0);
  }
}

uint64_t ManyHosts::entries_of_another_history() const {
  uint64_t found = 0;
  for (const auto& [stream, holders] : holdings()) {
    if (!streams_.contains(stream)) continue;
    const std::vector<Bytes>& heads = streams_.at(stream).heads;
    for (const auto& [host, held] : holders) {
      StreamFiles files(disks_[host], stream_directory("archive", stream), FileSystem::Mode::kRead,
                        {});
      for (const OffsetRange& range : held) {
        found += std::ranges::count_if(files.read_all(range), [&](const log::Entry& entry) {
          return entry.offset.value >= heads.size() || entry.head != heads[entry.offset.value];
        });
      }
    }
  }
  return found;
}

uint64_t ManyHosts::weighed_bytes_on(size_t host) const {
  uint64_t bytes = 0;
  for (auto& [stream, holders] : holdings()) {
    const auto entry_bytes = static_cast<size_t>(streams_.at(stream).entry_bytes);
    bytes += log::size_of(holders[host]) * ports_[host].weight_of(entry_bytes);
  }
  return bytes;
}

size_t ManyHosts::fullest() {
  return std::ranges::max(std::views::iota(size_t{0}, shape_.hosts), {},
                          [this](size_t host) { return bytes_on(host); });
}

double ManyHosts::fullest_over_mean() {
  return static_cast<double>(bytes_on(fullest()) * shape_.hosts) / sum("archive_used_bytes");
}

double ManyHosts::part_moved() {
  const auto kept = static_cast<double>(log::kArchiveCopies * entries());
  return sum("archive_repaired_entries_total") / kept;
}

std::map<std::string, std::map<size_t, log::Ranges>> ManyHosts::holdings() const {
  std::map<std::string, std::map<size_t, log::Ranges>> all;
  for (size_t host = 0; host < shape_.hosts; ++host) {
    std::set<Path> directories;
    for (const Path& file : disks_[host]->find(".entries")) directories.insert(file.parent_path());
    for (const Path& directory : directories) {
      all[directory.lexically_relative("archive/streams")][host] =
          StreamFiles(disks_[host], directory, FileSystem::Mode::kRead, {}).held();
    }
  }
  return all;
}

std::set<std::pair<size_t, size_t>> ManyHosts::pairs_that_share() const {
  std::set<std::pair<size_t, size_t>> pairs;
  for (const auto& [stream, holders] : holdings()) {
    for (const auto& [one, its] : holders) {
      for (const auto& [other, theirs] : holders) {
        if (one != other && !log::in_both(its, theirs).empty()) pairs.emplace(one, other);
      }
    }
  }
  return pairs;
}

size_t ManyHosts::partners_of(size_t host) const {
  return std::ranges::count(pairs_that_share(), host, &std::pair<size_t, size_t>::first);
}

double ManyHosts::part_of_pairs_that_share() {
  return static_cast<double>(pairs_that_share().size()) /
         static_cast<double>(shape_.hosts * (shape_.hosts - 1));
}

uint64_t ManyHosts::entries_with_fewer_copies_than(size_t count) {
  auto all = holdings();
  uint64_t found = 0;
  for (const auto& [name, stream] : streams_) {
    for (Offset entry; entry.value < entries_; ++entry) {
      std::set<uint64_t> racks;
      for (const auto& [host, held] : all[name]) {
        if (log::contains(held, entry))
          racks.insert(log::archiver_site(roster_, archiver(host)).rack);
      }
      found += racks.size() < count ? 1 : 0;
    }
  }
  return found;
}

std::vector<std::string> ManyHosts::problems() {
  std::vector<std::string> all;
  for (const Address& address : roster_.archivers) {
    const Role* const role = world_.find<Role>(address);
    if (role != nullptr) std::ranges::copy(role->report().problems, std::back_inserter(all));
  }
  return all;
}

}  // namespace halvard::archive
