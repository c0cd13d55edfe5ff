// A readout with a thread for each of the detector's links, whose packets come out of order.
//
//   readout CLIENT_TOML INSTRUMENT SOURCE SPOOL FIRST_PULSE END_PULSE EVENTS_A_SECOND PIXELS
//
// Each thread packs and sends its own events. A pulse is closed once every link is past it.
// The spool keeps the events while the cluster is away, and through a crash of this program.

#include <halvard/source/source.hpp>

#include <algorithm>
#include <future>
#include <iostream>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "electronics.hpp"

namespace {

constexpr size_t kLinks = 4;

/// Closes the pulses that all links are done with.
class Watermark {
 public:
  Watermark(halvard::Source& source, uint64_t first) : source_(source), ends_(kLinks, first) {}

  /// `link` has sent all that it ever will of the pulses before `end`.
  void advance(size_t link, uint64_t end) {
    const std::scoped_lock lock(mutex_);
    const uint64_t before = std::ranges::min(ends_);
    ends_[link] = end;
    if (const uint64_t now = std::ranges::min(ends_); now > before)
      source_.close_through({now - 1});
  }

 private:
  halvard::Source& source_;
  std::mutex mutex_;
  std::vector<uint64_t> ends_;
};

struct Gathered {
  uint32_t packets = 0;
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs_ns;
};

/// Sends each of the link's pulses as one batch, since packets of several pulses come mixed.
void read_link(size_t link, ElectronicsLink electronics, halvard::Source& source,
               Watermark& watermark, uint64_t first) {
  std::map<uint64_t, Gathered> open;
  uint64_t next = first;
  const auto send_next = [&] {
    const Gathered pulse = std::move(open[next]);
    open.erase(next);
    halvard::Batch batch = halvard::event_batch({next}, pulse.pixels, pulse.tofs_ns);
    // With a packet missing, the counts must not be divided by this pulse's charge.
    if (pulse.packets < kPacketsInPulse) batch.lost = {{{next}, {next + 1}}};
    source.send(std::move(batch));
    watermark.advance(link, ++next);
  };
  while (const std::optional<Packet> packet = electronics.receive()) {
    if (packet->pulse < next) {
      halvard::Batch batch = halvard::event_batch({packet->pulse}, packet->pixels, packet->tofs_ns);
      batch.late = true;
      source.send(std::move(batch));
      continue;
    }
    Gathered& pulse = open[packet->pulse];
    ++pulse.packets;
    pulse.pixels.insert(pulse.pixels.end(), packet->pixels.begin(), packet->pixels.end());
    pulse.tofs_ns.insert(pulse.tofs_ns.end(), packet->tofs_ns.begin(), packet->tofs_ns.end());
    // This packet may have overtaken those of its own period.
    while (next + kLongestDelay < packet->pulse ||
           (open.contains(next) && open[next].packets == kPacketsInPulse)) {
      send_next();
    }
  }
  while (!open.empty()) send_next();
}

int run(const std::vector<std::string>& words) {
  const uint64_t first = std::stoull(words[4]);
  const uint64_t end = std::stoull(words[5]);
  const size_t packet_events = std::stoull(words[6]) / (kPulseHz * kLinks * kPacketsInPulse);
  const auto pixels = static_cast<uint32_t>(std::stoul(words[7]));

  halvard::Source source(words[0], words[1], words[2], {.spool = words[3]});
  Watermark watermark(source, first);
  std::vector<std::future<void>> threads;
  threads.reserve(kLinks);
  for (size_t link = 0; link < kLinks; ++link) {
    threads.push_back(std::async(std::launch::async, read_link, link,
                                 ElectronicsLink(link, first, end, packet_events, pixels),
                                 std::ref(source), std::ref(watermark), first));
  }
  uint64_t most_spooled = 0;
  uint64_t most_buffered = 0;
  std::string told;
  for (std::future<void>& thread : threads) {
    while (thread.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout) {
      most_spooled = std::max(most_spooled, source.totals().spooled_bytes);
      most_buffered = std::max(most_buffered, source.totals().buffered_bytes);
      const std::string trouble = source.trouble();
      if (trouble.empty() != told.empty())
        std::cerr << (trouble.empty() ? "all is well" : trouble) << '\n';
      told = trouble;
    }
    thread.get();
  }
  if (!source.sign_off()) return 1;
  const halvard::SourceTotals totals = source.totals();
  std::cout << R"({"saved_events":)" << totals.saved_events << R"(,"lost_events":)"
            << totals.lost_events << R"(,"most_spooled_bytes":)" << most_spooled
            << R"(,"most_buffered_bytes":)" << most_buffered << "}\n";
  return totals.lost_batches == 0 ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    if (argc == 9) return run({argv + 1, argv + argc});
    std::cerr << "usage: readout CLIENT_TOML INSTRUMENT SOURCE SPOOL FIRST_PULSE END_PULSE "
                 "EVENTS_A_SECOND PIXELS\n";
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
  }
  return 2;
}
