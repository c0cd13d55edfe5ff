#include "cluster/access/credentials.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>

#include "base/error.hpp"
#include "platform/access.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr long kDaySeconds = 24L * 3600;
constexpr long kAuthorityDays = 30L * 365;
/// Apple's browsers refuse a server's certificate that spans more than 825 days.
constexpr long kMemberDays = 800;
constexpr size_t kMaxCommonName = 64;

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

void require(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw Error("cannot make a certificate: {}", reason != nullptr ? reason : "unknown cause");
}

template <class T>
Owned<T> own(T* object, void (*release)(T*)) {
  require(object != nullptr);
  return {object, release};
}

struct Identity {
  Owned<EVP_PKEY> key;
  Owned<X509> certificate;
};

using Extensions = std::vector<std::pair<int, std::string>>;

Owned<EVP_PKEY> make_key() {
  return own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
}

/// Without an issuer, it signs itself.
Identity make_identity(Owned<EVP_PKEY> key, std::string name, const Extensions& extensions,
                       const Identity* issuer) {
  Identity made{std::move(key), own(X509_new(), X509_free)};
  // Peers go by the names among the extensions.
  name.resize(std::min(name.size(), kMaxCommonName));
  const long days = issuer == nullptr ? kAuthorityDays : kMemberDays;
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  const uint64_t serial = std::stoull(shell::make_token().substr(0, 15), nullptr, 16);
  require(X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -7 * kDaySeconds) != nullptr &&
          X509_gmtime_adj(X509_getm_notAfter(certificate), days * kDaySeconds) != nullptr &&
          X509_set_pubkey(certificate, made.key.get()) == 1 &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                     reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1,
                                     0) == 1 &&
          X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const auto extension =
        own(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
    require(X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  require(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0);
  return made;
}

/// The certificate is written last, so that its presence shows that both are there.
void save(const Identity& identity, const std::string& stem) {
  const auto write = [&](const char* suffix, const auto& print) {
    const auto text = own(BIO_new(BIO_s_mem()), BIO_free_all);
    require(print(text.get()) == 1);
    char* data = nullptr;
    const auto size = static_cast<size_t>(BIO_get_mem_data(text.get(), &data));
    shell::write_private_file(stem + suffix, {data, size});
  };
  write(".key", [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  write(".crt", [&](BIO* out) { return PEM_write_bio_X509(out, identity.certificate.get()); });
}

template <class T>
Owned<T> read_pem(const fs::path& file, T* (*read)(BIO*, T**, pem_password_cb*, void*),
                  void (*release)(T*)) {
  const std::string text = shell::read_file(file);
  const auto input = own(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all);
  Owned<T> object(read(input.get(), nullptr, nullptr, nullptr), release);
  ERR_clear_error();
  if (!object) throw Error("{} is damaged, or not in the PEM format", file.string());
  return object;
}

Owned<EVP_PKEY> read_key(const fs::path& file) {
  return read_pem(file, PEM_read_bio_PrivateKey, EVP_PKEY_free);
}

Owned<X509> read_certificate(const fs::path& file) {
  return read_pem(file, PEM_read_bio_X509, X509_free);
}

bool is_numeric(const std::string& host) {
  in_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1;
}

bool has_names(const fs::path& file, const std::vector<std::string>& names) {
  return std::ranges::all_of(names, [&file](const std::string& name) {
    const Owned<X509> certificate = read_certificate(file);
    return (is_numeric(name)
                ? X509_check_ip_asc(certificate.get(), name.c_str(), 0)
                : X509_check_host(certificate.get(), name.data(), name.size(), 0, nullptr)) == 1;
  });
}

Extensions member_extensions(const std::string& host, std::vector<std::string> names) {
  names.insert(names.begin(), host);
  for (std::string& name : names) name.insert(0, is_numeric(name) ? "IP:" : "DNS:");
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_ext_key_usage, "serverAuth,clientAuth"},
          {NID_authority_key_identifier, "keyid"},
          {NID_subject_alt_name, fmt::to_string(fmt::join(names, ","))}};
}

}  // namespace

std::vector<std::string> issue_credentials(const fs::path& directory,
                                           std::vector<std::string> hosts,
                                           const std::vector<std::string>& aliases,
                                           Renewal renewal) {
  shell::make_private_directory(directory);
  shell::make_private_directory(directory / "members");
  if (!fs::exists(directory / "authority.crt")) {
    save(make_identity(make_key(), "Halvard cluster " + shell::make_token().substr(0, 8),
                       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                        {NID_key_usage, "critical,keyCertSign"},
                        {NID_subject_key_identifier, "hash"}},
                       nullptr),
         directory / "authority");
  }
  if (!fs::exists(directory / "operator.token")) {
    shell::write_private_file(directory / "operator.token", shell::make_token() + "\n");
  }
  hosts.emplace_back(kOperator);
  const auto stem_of = [&](const std::string& member) {
    return (directory / "members" / member).string();
  };
  std::erase_if(hosts, [&](const std::string& member) {
    const fs::path file = stem_of(member) + ".crt";
    return renewal != Renewal::kAll && fs::exists(file) && has_names(file, aliases);
  });
  for (const std::string& member : hosts) {
    const Identity authority{read_key(directory / "authority.key"),
                             read_certificate(directory / "authority.crt")};
    const std::string stem = stem_of(member);
    save(make_identity(fs::exists(stem + ".crt") ? read_key(stem + ".key") : make_key(), member,
                       member_extensions(member, aliases), &authority),
         stem);
  }
  return hosts;
}

Duration time_left(const fs::path& certificate) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(read_certificate(certificate).get()));
  return std::chrono::days(1) * std::min<long>(days, kAuthorityDays) + 1s * seconds;
}

shell::Credentials load_credentials(const fs::path& directory, const std::string& member) {
  shell::Credentials credentials{.certificate = directory / "members" / (member + ".crt"),
                                 .key = directory / "members" / (member + ".key")};
  if (!fs::exists(credentials.certificate)) {
    throw Error("there is no certificate {}; `halvard init` makes those that a facility file needs",
                credentials.certificate.string());
  }
  shell::require_private(credentials.key);
  shell::require_private(directory / "operator.token");
  credentials.authority = shell::read_file(authority_file(credentials));
  credentials.token = shell::read_file(directory / "operator.token");
  credentials.token.erase(credentials.token.find_last_not_of("\r\n ") + 1);
  return credentials;
}

}  // namespace halvard::cluster
