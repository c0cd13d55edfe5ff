#pragma once

// When archivers are added, some streams are dealt to another. The former keeper then still has
// their older entries, which is its legacy. It serves and deletes them, and says so in etcd.

#include "archive/vault.hpp"

namespace halvard::archive {

struct Legacy {
  std::string stream;
  Address archiver;
  Offset end;
  MSGPACK_DEFINE(stream, archiver, end)
};

/// The keys go on with the stream, and then the archiver.
inline constexpr std::string_view kLegacyPrefix = "legacies/";

/// Those of the values that are well formed.
std::vector<Legacy> legacies_in(const std::vector<MetaValue>& listed);

/// Keeps this archiver's legacies in etcd, and follows everyone's.
class Legacies {
 public:
  Legacies(Env& env, std::vector<Legacy> own) : env_(env), own_(std::move(own)) {}

  /// Calls back once etcd has answered, or has failed to.
  void refresh(std::function<void()> done);
  /// How far other archivers have the stream.
  Offset end_elsewhere(const std::string& stream) const;

 private:
  Env& env_;
  std::vector<Legacy> own_;
  std::vector<Legacy> all_;
  Pending listing_;
  std::vector<Pending> telling_;
};

}  // namespace halvard::archive
