#pragma once

// An archiver shows its files, read-only, to the cluster's other hosts. So whatever reads an
// archive works the same wherever the archive lies, and checks the same checksums.

#include <deque>
#include <list>

#include "archive/directory.hpp"

namespace halvard::archive {

/// A link carries one request at a time. After the answer it may carry another.
struct FileRequest {
  static constexpr MessageType kType = 0x0210;
  static constexpr uint64_t kMaxBytes = uint64_t{8} << 20;

  /// Within the archive's directory.
  std::string path;
  /// Whether it asks for a directory's names, or else for a file's size and some of its bytes.
  bool list = false;
  uint64_t position = 0;
  uint64_t bytes = 0;
  MSGPACK_DEFINE(path, list, position, bytes)
};

struct FileReply {
  static constexpr MessageType kType = 0x0211;

  /// Why it could not be read, or empty.
  std::string failure;
  std::vector<std::string> names;
  uint64_t size = 0;
  Bytes data;
  MSGPACK_DEFINE(failure, names, size, data)
};

class FileService {
 public:
  FileService(Env& env, std::shared_ptr<Directory> directory)
      : env_(env), directory_(std::move(directory)) {}

  /// Takes a link whose first message is a `FileRequest`.
  void adopt(std::unique_ptr<Link> link, const Message& first);

 private:
  struct Session {
    std::unique_ptr<Link> link;
    std::optional<FileRequest> request;
  };

  void serve_next();

  Env& env_;
  std::shared_ptr<Directory> directory_;
  std::list<std::shared_ptr<Session>> sessions_;
  /// Each session is here once at most.
  std::deque<std::weak_ptr<Session>> turns_;
  Pending serving_;
};

}  // namespace halvard::archive
