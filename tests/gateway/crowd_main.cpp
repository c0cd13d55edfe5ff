// Usage: crowd_main INSTRUMENT VIEWERS SECONDS, while the cluster of $HALVARD_CLUSTER is in a run.
// Each viewer asks for its own sizes, zoom and region, over one of 31 sums, and a tenth are stuck.
// It prints the others' waits, and what the gateways cost. With 0 viewers, one takes only
// summaries. Beside them, a script fetches each window's image as soon as it has the frame.

#include <boost/asio/io_context.hpp>
#include <nlohmann/json.hpp>

#include <deque>
#include <thread>

#include "cluster/state/survey.hpp"
#include "sdk/client/api.hpp"
#include "sdk/client/viewer.hpp"

namespace halvard {
namespace {

using nlohmann::json;

constexpr Duration kWarmUp = 4s;
constexpr size_t kThreads = 4;

int64_t wall_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

int64_t number_at(std::string_view text, std::string_view key) {
  return std::strtoll(text.data() + text.find(key) + key.size(), nullptr, 10);
}

/// All banks, a zoomed bank, a spectrum and a region, over one of many sums.
std::vector<std::string> views_of(const Instrument& instrument, size_t viewer, uint64_t pulse) {
  const std::array<std::string, 6> sums{"run",
                                        "window",
                                        "run",
                                        "last:1",
                                        fmt::format("last:{}", 5 + viewer / 6 % 4 * 5),
                                        fmt::format("since:{}", pulse - viewer / 6 % 25 * 6)};
  const std::string& sum = sums.at(viewer % sums.size());
  const std::string& bank = instrument.banks[viewer % instrument.banks.size()].name;
  json image{{"histogram", "image"}, {"sum", sum}, {"coarse", true}};
  if (viewer % 5 < 3) {
    image.update({{"columns", 64 + viewer % 89}, {"rows", 64 + viewer % 97}});
  } else {
    image.update(
        {{"bank", bank}, {"x", viewer % 41}, {"y", viewer % 43}, {"columns", 256}, {"rows", 256}});
  }
  const json spectrum{
      {"histogram", "d_spacing"}, {"sum", sum}, {"rows", 1}, {"columns", 1000 + viewer}};
  const json region{
      {"histogram", "image"},
      {"region", {{"bank", bank}, {"rectangle", {viewer % 41, viewer % 43, 60, 60}}}}};
  return {image.dump(), spectrum.dump(), region.dump()};
}

struct Member {
  std::unique_ptr<client::Viewer> viewer;
  bool stuck = false;
  int64_t first_picture_ns = 0;
  std::vector<double> from_close_ms;
  std::vector<double> from_root_ms;
  double images = 0;
  double bytes = 0;
};

client::ViewerEvents recorder(Member& member, int64_t from_ns) {
  const auto on_frame = [&member, from_ns](uint64_t /*seq*/, std::string_view frame) {
    const int64_t now = wall_ns();
    if (now < from_ns) return;
    if (member.stuck) return member.viewer->set_reading(false);
    member.bytes += 2.0 * static_cast<double>(frame.size());
    if (frame.find(R"("complete":true)") == std::string_view::npos) return;
    member.from_close_ms.push_back(static_cast<double>(now - number_at(frame, R"("close_ns":)")) /
                                   1e6);
    member.from_root_ms.push_back(static_cast<double>(now - number_at(frame, R"("gathered_ns":)")) /
                                  1e6);
  };
  const auto on_picture = [&member, from_ns](uint32_t view, uint64_t /*seq*/,
                                             std::string_view picture) {
    if (view == 0 && member.first_picture_ns == 0) member.first_picture_ns = wall_ns();
    if (wall_ns() < from_ns) return;
    member.images += view == 0 ? 1 : 0;
    member.bytes += static_cast<double>(picture.size());
  };
  return {.on_frame = on_frame,
          .on_picture = on_picture,
          .on_error = [](const std::string& cause, bool) { fmt::print(stderr, "{}\n", cause); }};
}

void print_spread(const char* what, std::vector<double> values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  fmt::print("{:<34} min {:7.2f}  p50 {:7.2f}  p99 {:7.2f}  max {:7.2f}\n", what, values.front(),
             values[values.size() / 2], values[values.size() * 99 / 100], values.back());
}

void fetch_each_picture(const std::stop_token& stop, client::Api& api) {
  std::vector<double> from_frame_ms;
  std::vector<double> from_close_ms;
  for (uint64_t seq = api.get("/frames?last=1")["seq"]; !stop.stop_requested();) {
    const json answer = api.get(fmt::format("/frames?after={}&wait=1", seq));
    seq = answer["seq"];
    if (answer["frames"].empty() || answer["frames"].back()["complete"] != true) continue;
    const int64_t seen_ns = wall_ns();
    api.fetch("/histograms/image?sum=window&columns=128&rows=128");
    from_frame_ms.push_back(static_cast<double>(wall_ns() - seen_ns) / 1e6);
    const int64_t close_ns = number_at(answer["frames"].back().dump(), R"("close_ns":)");
    from_close_ms.push_back(static_cast<double>(wall_ns() - close_ns) / 1e6);
  }
  print_spread("frame to fetched picture, ms", from_frame_ms);
  print_spread("close to fetched picture, ms", from_close_ms);
}

void report(const std::deque<Member>& crowd, int64_t began_ns, double seconds) {
  std::map<std::string, std::vector<double>> figures;
  for (const Member& member : crowd) {
    if (member.stuck) continue;
    std::ranges::copy(member.from_close_ms, std::back_inserter(figures["close to viewer, ms"]));
    std::ranges::copy(member.from_root_ms, std::back_inserter(figures["root to viewer, ms"]));
    figures["MB/s to a viewer"].push_back(member.bytes / seconds / 1e6);
    if (member.first_picture_ns == 0) continue;
    figures["images a second"].push_back(member.images / seconds);
    figures["first image, all at once, ms"].push_back(
        static_cast<double>(member.first_picture_ns - began_ns) / 1e6);
  }
  for (auto& [what, values] : figures) print_spread(what.c_str(), std::move(values));
}

void measure(const std::string& name, size_t viewers, double seconds) {
  const cluster::Cluster cluster = cluster::load_cluster();
  const client::Access access = client::access_to(cluster, name);
  const uint64_t pulse =
      client::Api(access, name).get("/frames?last=1")["frames"].at(0)["first_pulse"];
  const int64_t began_ns = wall_ns();
  std::array<boost::asio::io_context, kThreads> contexts;
  std::deque<Member> crowd(std::max<size_t>(viewers, 1));
  for (size_t index = 0; index < crowd.size(); ++index) {
    client::ViewerOptions options{.access = access, .instrument = name, .preferred = index / 7};
    if (viewers != 0) options.views = views_of(cluster.facility.instrument(name), index, pulse);
    crowd[index].stuck = index % 10 == 9;
    crowd[index].viewer = client::make_viewer(contexts.at(index % kThreads), options,
                                              recorder(crowd[index], began_ns + kWarmUp.count()));
  }
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (auto& io : contexts) threads.emplace_back([&io] { io.run(); });
  std::this_thread::sleep_for(kWarmUp);
  std::map<Address, Report> before;
  for (const Address& gateway : cluster.facility.addresses("gateway")) {
    before[gateway] = cluster::observe(cluster, gateway);
  }
  {
    client::Api api(access, name);
    const std::jthread script(fetch_each_picture, std::ref(api));
    std::this_thread::sleep_for(seconds * 1s);
  }
  for (auto& [gateway, earlier] : before) {
    auto now = cluster::observe(cluster, gateway).metrics;
    fmt::print("{}: {:.3f} cores, {:.0f} MB\n", gateway,
               (now["cpu_seconds_total"] - earlier.metrics["cpu_seconds_total"]) / seconds,
               now["resident_bytes"] / 1e6);
  }
  for (auto& io : contexts) io.stop();
  threads.clear();
  report(crowd, began_ns, seconds);
}

}  // namespace
}  // namespace halvard

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: crowd_main INSTRUMENT VIEWERS SECONDS");
  halvard::measure(argv[1], std::stoul(argv[2]), std::stod(argv[3]));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
