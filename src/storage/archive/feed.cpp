#include "storage/archive/feed.hpp"

namespace halvard::archive {
namespace {

class LogFeed final : public Feed {
 public:
  LogFeed(log::ArchivePort& port, std::string stream) : port_(port), stream_(std::move(stream)) {}

  std::optional<store::OffsetRange> kept() const override { return port_.in_log(stream_); }
  std::optional<Offset> end_by(Offset records) const override {
    return kept() && kept()->end >= records ? std::optional(records) : std::nullopt;
  }
  std::unique_ptr<log::Reader> follow(Offset from,
                                      std::function<void(log::Entry)> on_entry) override {
    return port_.follow(stream_, from, std::move(on_entry));
  }
  Pending fetch(store::OffsetRange range, log::OnFetched done) override {
    return port_.fetch_from_log(stream_, range, std::move(done));
  }
  void release(Offset end) override { port_.release(stream_, end); }
  bool full() override { return port_.log_is_full(); }

 private:
  log::ArchivePort& port_;
  std::string stream_;
};

}  // namespace

std::unique_ptr<Feed> make_log_feed(log::ArchivePort& port, std::string stream) {
  return std::make_unique<LogFeed>(port, std::move(stream));
}

}  // namespace halvard::archive
