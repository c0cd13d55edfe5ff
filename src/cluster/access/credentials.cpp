#include "cluster/access/credentials.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/error.hpp"
#include "platform/access.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

constexpr long kDaySeconds = 24L * 3600;
constexpr long kValidDays = 3650;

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

/// Without an issuer, it signs itself.
Identity make_identity(const std::string& name, const Extensions& extensions,
                       const Identity* issuer) {
  Identity made{own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free),
                own(X509_new(), X509_free)};
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  const uint64_t serial = std::stoull(shell::make_token().substr(0, 15), nullptr, 16);
  require(X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -7 * kDaySeconds) != nullptr &&
          X509_gmtime_adj(X509_getm_notAfter(certificate), kValidDays * kDaySeconds) != nullptr &&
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

Identity load(const std::string& stem) {
  const std::string both = shell::read_file(stem + ".key") + shell::read_file(stem + ".crt");
  const auto text = own(BIO_new_mem_buf(both.data(), static_cast<int>(both.size())), BIO_free_all);
  return {own(PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, nullptr), EVP_PKEY_free),
          own(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free)};
}

Extensions member_extensions(const std::string& host) {
  in_addr address{};
  const bool numeric = ::inet_pton(AF_INET, host.c_str(), &address) == 1;
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_ext_key_usage, "serverAuth,clientAuth"},
          {NID_authority_key_identifier, "keyid"},
          {NID_subject_alt_name, (numeric ? "IP:" : "DNS:") + host}};
}

}  // namespace

std::vector<std::string> issue_credentials(const fs::path& directory,
                                           std::vector<std::string> hosts) {
  shell::make_private_directory(directory);
  shell::make_private_directory(directory / "members");
  if (!fs::exists(directory / "authority.crt")) {
    save(make_identity("Halvard cluster " + shell::make_token().substr(0, 8),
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
  std::erase_if(hosts, [&](const std::string& member) {
    return fs::exists(directory / "members" / (member + ".crt"));
  });
  for (const std::string& member : hosts) {
    const Identity authority = load(directory / "authority");
    save(make_identity(member, member_extensions(member), &authority),
         directory / "members" / member);
  }
  return hosts;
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
