#include "pieces/site.hpp"

#include "compute/events/blocks.hpp"
#include "formats/log_slicing.hpp"
#include "formats/source_messages.hpp"
#include "model/instrument/joining.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/names.hpp"
#include "model/shares/stripe_names.hpp"
#include "pieces/disk_blocks.hpp"
#include "pipeline/ingest/ingest.hpp"
#include "pipeline/windows/event_reader.hpp"
#include "sdk/source/core.hpp"
#include "storage/archive/archiver.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::pieces {
namespace {

constexpr std::string_view kOneBank = R"(
[[instrument]]
name = "sim"
pulse_hz = 20
window_pulses = 2
barrier_pulses = 10
moderator_distance = 8
processes = { workers = 12, nodes = 6, mergers = 0 }
bank = [{ name = "bank", width = 64, height = 64, first_id = 1, distance = 1, two_theta = [40, 80] }]
histogram = [{ name = "image" }]
)";
constexpr SourceIndex kDetector = 1;

std::vector<Address> archivers_for(size_t hosts) {
  std::vector<Address> archivers;
  for (uint32_t host = 0; host < hosts; ++host) archivers.push_back(process_name("archiver", host));
  return archivers;
}

/// A stripe is archived on the hosts of its keepers.
void plan_site(log::Roster& roster, const Instrument& instrument, uint64_t least_piece_bytes,
               uint32_t copies, size_t racks) {
  roster.secret = "secret";
  for (size_t host = 0; racks > 0 && host < roster.logs.size(); ++host) {
    roster.racks.push_back(host % racks);
    roster.machines.push_back(host);
    roster.archiver_sites[roster.archivers[host]] = {host % racks, host};
  }
  plan_stripes(roster, instrument, {}, 0, {}, copies);
  const std::string stream = instrument.stream_of(kDetector);
  Layout& layout = roster.layouts.at(stream);
  layout.least_piece_bytes = least_piece_bytes;
  // Where a source has spare stripes, the number of pieces rises and falls with each batch's size.
  if (roster.logs.size() > 6 && roster.logs.size() % 2 == 1) {
    for (Stripe& stripe : std::span(layout.stripes).subspan(2))
      stripe.first_share = Share{layout.shares};
    layout.most_piece_bytes = 200;
    layout.folding = {{Share{0}, layout.hosts[0]}, {Share{5}, layout.hosts[3]}};
  }
  for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
    for (const Address& keeper : layout.stripes[stripe].keepers) {
      roster.keepers[stripe_stream(stream, stripe)].push_back(
          roster.archivers.at(std::ranges::find(roster.logs, keeper) - roster.logs.begin()));
    }
  }
  roster.keepers[stream] = {roster.archivers.end() - kCopies, roster.archivers.end()};
}

}  // namespace

/// One process of a source. It plays from the cursor that the log gives it.
class Site::Player {
 public:
  Player(Env& env, Site& site, SourceIndex source)
      : env_(env),
        site_(site),
        source_(source),
        batches_(source == kDetector ? site.events_ : site.timing_) {
    open();
  }

 private:
  void open() {
    const Instrument& instrument = site_.instrument_;
    core_ = make_source_core(
        env_, {.name = instrument.sources[source_].name, .ingests = ingest_addresses(instrument)},
        {.on_ready = [this](const Standing& standing) { resume(standing); },
         .on_outcome =
             [this](const Outcome& outcome) {
               if (source_ != kDetector) return;
               if (outcome.fate == Outcome::kSaved)
                 site_.saved_.insert(first_ + outcome.number - 1);
               if (outcome.reason.ends_with("holds no pulse")) ++site_.seen_["refusal"];
             },
         .on_failed =
             [this](const std::string& /*reason*/) {
               timer_.cancel();
               if (env_.address() == site_.source_)
                 timer_ = env_.after(kPeriod, [this] { open(); });
             }});
  }

  void resume(const Standing& standing) {
    first_ = next_ = decode<size_t>(standing.cursor).value_or(0);
    if (source_ == kDetector && first_ > 0) site_.saved_.insert(first_ - 1);
    play();
  }

  void play() {
    while (next_ < batches_.size() && site_.start_ + kPeriod * next_ <= env_.now()) {
      core_->send(batches_[next_++]);
    }
    if (next_ < batches_.size()) timer_ = env_.after(kPeriod, [this] { play(); });
  }

  Env& env_;
  Site& site_;
  SourceIndex source_;
  const std::vector<Batch>& batches_;
  size_t first_ = 0;
  size_t next_ = 0;
  std::unique_ptr<SourceCore> core_;
  Pending timer_;
};

/// Each life reads all the detector's shares from the start, as nodes and replays do.
struct Site::Reader {
  Reader(Env& env, Site& site) : context(env, site.instrument_, site.logs_.roster()) {
    site.counted_.clear();
    log::ReadOptions options{
        .stream = site.stream_,
        .from = Offset{},
        .slice = {.share_count = site.layout().shares},
        .on_gone = [&site](const std::string& sentence) { site.violations_.push_back(sentence); }};
    for (Share share; share.value < site.layout().shares; ++share) {
      options.slice.shares.push_back(share);
    }
    reader.emplace(
        context, options, Pulse{},
        [&site](Offset /*offset*/, const Record& record, const EventReader::Parts& parts) {
          for (const std::vector<Shelved>& runs : parts) {
            for (const Shelved& run : runs) count(site, record.pulse, run.bytes);
          }
        });
  }

  static void count(Site& site, Pulse pulse, const Bytes& blocks) {
    for (const uint64_t block : checksums_of(blocks)) {
      const auto batch = site.batch_of_.find(block);
      if (batch == site.batch_of_.end() || site.events_[batch->second].pulse != pulse) {
        site.violations_.push_back(fmt::format("pulse {} has events that are not its own", pulse));
      } else if (!site.counted_.insert(block).second) {
        site.violations_.push_back(fmt::format("events of pulse {} are counted twice", pulse));
      }
    }
  }

  Context context;
  std::optional<EventReader> reader;
};

Site::Site(uint64_t seed, size_t hosts, size_t batches, uint64_t least_piece_bytes, uint32_t copies,
           size_t racks)
    : instrument_(parse_instrument(kOneBank)),
      stream_(instrument_.stream_of(kDetector)),
      world_(seed),
      logs_(world_, hosts, archivers_for(hosts),
            [&](log::Roster& roster) {
              plan_site(roster, instrument_, least_piece_bytes, copies, racks);
            }),
      start_(world_.now() + 1s) {
  write_script(batches);
  add_archivers();
  for (const Address& address : ingest_addresses(instrument_)) {
    world_.add(address, [this](Env& env) {
      return std::shared_ptr<Role>(make_ingest(env, instrument_, logs_.roster()));
    });
  }
  world_.add("timing",
             [this](Env& env) { return std::make_shared<Player>(env, *this, kTimingSource); });
  world_.add(kReader, [this](Env& env) { return std::make_shared<Reader>(env, *this); });
  replace_source();
  world_.run_for(start_ - world_.now());
}

void Site::write_script(size_t batches) {
  std::vector<uint32_t> pixels(8);
  std::vector<int32_t> tofs(pixels.size());
  for (size_t index = 0; index < batches; ++index) {
    const Pulse pulse{1000 + index};
    const bool last = index + 1 == batches;
    Batch batch{.pulse = pulse, .closed = pulse + 1, .cursor = encode(index + 1), .sign_off = last};
    timing_.emplace_back(batch).pulses = {{pulse, static_cast<int64_t>(index), 0.25}};
    const bool refused = !last && world_.below(16) == 0;
    if (refused) batch.lost = {{pulse, pulse}};
    std::vector<Bytes> blocks(1 + world_.below(16));
    for (Bytes& block : blocks) {
      for (uint32_t& pixel : pixels) pixel = static_cast<uint32_t>(1 + world_.below(4096));
      for (int32_t& tof : tofs) tof = static_cast<int32_t>(world_.below(16'000'000));
      block = events::pack(pixels, tofs);
      if (!refused) batch_of_[checksum(block.span())] = index;
    }
    batch.blocks = Bytes::join(blocks);
    batch.checksum = checksum_of(batch);
    events_.push_back(std::move(batch));
  }
}

void Site::add_archivers() {
  for (size_t host = 0; host < logs_.size(); ++host) {
    archives_.push_back(std::make_shared<sim::MemoryFileSystem>());
    const Address& address = logs_.roster().archivers[host];
    // Every fourth host has a disk for each.
    const archive::LogBeside beside =
        host % 4 == 3 ? archive::LogBeside()
                      : logs_.share_disk(host, [this, host] { return archives_[host]; });
    world_.add(address, [this, host, beside](Env& env) {
      archives_[host] = archives_[host]->after_power_cut(env.random());
      return std::shared_ptr<Role>(archive::make_archiver(env, {.directory = "archive",
                                                                .instruments = {instrument_},
                                                                .roster = logs_.roster(),
                                                                .limit_bytes = archive_limit_bytes,
                                                                .chunk_limits = chunk_limits,
                                                                .file_system = archives_[host],
                                                                .log_beside = beside}));
    });
    world_.tamper(address, [this](const Message& message) {
      std::ignore = dispatch(message, [this](const Fetched& answer) {
        if (!answer.parts.empty()) ++seen_["read from an archive"];
      });
    });
  }
}

std::vector<Address> Site::processes_on(size_t host) const {
  return {logs_.address(host), logs_.roster().archivers[host]};
}

std::vector<Address> Site::ingests() const {
  return ingest_addresses(instrument_);
}

void Site::replace_source() {
  source_ = fmt::format("source-{}", seen_["source"]++);
  world_.add(source_, [this](Env& env) { return std::make_shared<Player>(env, *this, kDetector); });
  world_.tamper(source_, std::bind_front(&Site::observe_source, this));
}

void Site::observe_source(const Message& message) {
  std::ignore = dispatch(
      message,
      [this](const Put& put) {
        const Name& name = put.label.name;
        const auto [first, is_new] = sent_.try_emplace({name.mark, name.stripe}, world_.now());
        // Otherwise the loss of a link may be why it is sent again.
        const auto is_alive = [this](const Address& host) {
          return world_.find<void>(host) != nullptr;
        };
        if (!is_new && world_.now() - first->second < 100ms &&
            std::ranges::all_of(layout().hosts, is_alive))
          ++seen_["hedge"];
        for (const Address& host : put.others) {
          if (std::ranges::count(layout().stripes[name.stripe].keepers, host) == 0) {
            ++seen_["piece rerouted"];
          }
        }
      },
      [this](const source::Parcel& parcel) {
        ++seen_[parcel.batch.blocks.empty() ? "batch as pieces" : "batch inline"];
      });
}

Site::Disks Site::copy_disks(size_t host) {
  return {logs_.disk(host).contents, archives_[host]->after_power_cut(0)};
}

void Site::replace_disks(size_t host, Disks disks) {
  logs_.replace_disk(host, std::move(disks.log));
  world_.kill(logs_.roster().archivers[host], true);
  archives_[host] = std::move(disks.archive);
}

void Site::lose_archive(size_t host) {
  world_.kill(logs_.roster().archivers[host], true);
  archives_[host] = std::make_shared<sim::MemoryFileSystem>();
  world_.restart(logs_.roster().archivers[host]);
}

std::set<uint64_t> Site::blocks_on(size_t host) {
  std::set<uint64_t> blocks = blocks_in_log(logs_.disk(host));
  if (!archives_[host]->find(".pieces").empty()) ++seen_["file taken over"];
  blocks.merge(blocks_in_archive(*archives_[host], logs_.roster()));
  return blocks;
}

size_t Site::fewest_copies(PulseRange deleted) {
  const std::vector<size_t>& racks = logs_.roster().racks;
  std::map<size_t, std::set<uint64_t>> held;
  for (size_t host = 0; host < logs_.size(); ++host)
    held[racks.empty() ? host : racks[host]].merge(blocks_on(host));
  std::map<uint64_t, size_t> copies;
  for (const auto& [place, blocks] : held) {
    for (const uint64_t block : blocks) ++copies[block];
  }
  size_t fewest = logs_.size();
  for (const auto& [block, batch] : batch_of_) {
    if (batch < acknowledged() && !deleted.contains(events_[batch].pulse))
      fewest = std::min(fewest, copies[block]);
  }
  return fewest;
}

bool Site::is_clean() {
  for (size_t host = 0; host < logs_.size(); ++host) {
    const Role* const archiver = world_.find<Role>(logs_.roster().archivers[host]);
    if (archiver == nullptr || world_.find<void>(logs_.address(host)) == nullptr ||
        !logs_.report(host).problems.empty() || !archiver->report().problems.empty()) {
      return false;
    }
  }
  return true;
}

bool Site::journals_are_empty() {
  for (size_t host = 0; host < logs_.size(); ++host) {
    for (const auto& [segment, entries] : logs_.disk(host).contents.entries) {
      if (is_stripe(segment.stream)) return false;
    }
  }
  return true;
}

}  // namespace halvard::pieces
