#include "recount/remote_archive.hpp"

#include <atomic>
#include <mutex>
#include <system_error>

#include "archive/file_service.hpp"
#include "shell/real_env.hpp"

namespace halvard::recount {
namespace {

using archive::FileReply;
using archive::FileRequest;
using store::Path;

constexpr Duration kRedialFor = 10s;
constexpr Duration kRedialDelay = 200ms;
/// A reply may wait behind those of many other threads, on a slow network.
constexpr Duration kReplyPatience = 60s;

[[noreturn]] void refuse_change() {
  throw std::system_error(std::make_error_code(std::errc::read_only_file_system));
}

/// A link and its loop, which runs on whichever thread is asking.
class Line {
 public:
  Line(const shell::Network& network, Address archiver)
      : env_("recount", network), archiver_(std::move(archiver)) {}

  FileReply ask(const FileRequest& request) {
    std::optional<Instant> first_failure;
    for (;; env_.run_for(kRedialDelay)) {
      if (!link_) dial();
      link_->send(request);
      if (!env_.run_until([this] { return reply_ || !link_; }, kReplyPatience)) {
        fail("it is silent");
      }
      if (reply_) return *std::exchange(reply_, std::nullopt);
      if (!first_failure) first_failure = env_.now();
      if (env_.now() - *first_failure > kRedialFor) fail(closed_because_);
    }
  }

  [[noreturn]] void fail(const std::string& cause) const {
    throw std::system_error(std::make_error_code(std::errc::not_connected),
                            fmt::format("{} does not answer ({})", archiver_, cause));
  }

 private:
  void dial() {
    link_ = env_.dial(archiver_);
    link_->on_message = [this](const Message& message) {
      if (!dispatch(message, [this](FileReply reply) { reply_ = std::move(reply); })) link_.reset();
    };
    link_->on_close = [this](const std::string& reason) {
      closed_because_ = reason;
      link_.reset();
    };
  }

  shell::RealEnv env_;
  Address archiver_;
  std::unique_ptr<Link> link_;
  std::optional<FileReply> reply_;
  std::string closed_because_ = "its reply is malformed";
};

class RemoteArchive final : public store::FileSystem {
 public:
  RemoteArchive(shell::Network network, Address archiver)
      : network_(std::move(network)), archiver_(std::move(archiver)) {}

  std::unique_ptr<store::File> open(const Path& path, Mode mode) override {
    if (mode != Mode::kRead) refuse_change();
    return std::make_unique<RemoteFile>(*this, path);
  }
  std::vector<std::string> list(const Path& directory) override {
    return ask({.path = directory, .list = true}).names;
  }

  void rename(const Path&, const Path&) override { refuse_change(); }
  void remove(const Path&) override { refuse_change(); }
  void make_directory(const Path&) override { refuse_change(); }
  void sync_directory(const Path&) override { refuse_change(); }
  uint64_t free_bytes(const Path&) override { return 0; }
  std::shared_ptr<void> lock(const Path&) override { refuse_change(); }

 private:
  class RemoteFile final : public store::File {
   public:
    RemoteFile(RemoteArchive& archive, Path path) : archive_(archive), path_(std::move(path)) {}

    uint64_t size() override { return archive_.ask({.path = path_}).size; }

    Bytes read(uint64_t position, size_t size) override {
      std::vector<Bytes> parts;
      for (const uint64_t end = position + size; position < end; position += parts.back().size()) {
        const uint64_t bytes = std::min(end - position, FileRequest::kMaxBytes);
        parts.push_back(archive_.ask({.path = path_, .position = position, .bytes = bytes}).data);
        if (parts.back().size() < bytes) break;
      }
      return parts.size() == 1 ? parts.front() : Bytes::join(parts);
    }

    void write(uint64_t, std::span<const uint8_t>) override { refuse_change(); }
    void sync() override { refuse_change(); }
    void reserve(uint64_t) override { refuse_change(); }
    void truncate(uint64_t) override { refuse_change(); }

   private:
    RemoteArchive& archive_;
    Path path_;
  };

  FileReply ask(const FileRequest& request) {
    std::unique_ptr<Line> line = take_line();
    if (gone_) line->fail("it has gone away");
    FileReply reply;
    try {
      reply = line->ask(request);
    } catch (const std::system_error&) {
      gone_ = true;
      throw;
    }
    {
      const std::lock_guard lock(mutex_);
      idle_.push_back(std::move(line));
    }
    if (!reply.failure.empty()) {
      throw std::system_error(std::make_error_code(std::errc::io_error),
                              fmt::format("{}: {}", archiver_, reply.failure));
    }
    return reply;
  }

  std::unique_ptr<Line> take_line() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return std::make_unique<Line>(network_, archiver_);
    std::unique_ptr<Line> line = std::move(idle_.back());
    idle_.pop_back();
    return line;
  }

  shell::Network network_;
  Address archiver_;
  /// Once it is, no read waits for it again, and the other copy serves.
  std::atomic<bool> gone_ = false;
  std::mutex mutex_;
  /// At most one for each thread that has asked.
  std::vector<std::unique_ptr<Line>> idle_;
};

}  // namespace

std::shared_ptr<store::FileSystem> remote_archive(shell::Network network, Address archiver) {
  return std::make_shared<RemoteArchive>(std::move(network), std::move(archiver));
}

}  // namespace halvard::recount
