"""A deployment's root of trust: one master key, from which every secret, key and certificate is derived.

Nothing that it issues is stored. Any controller gives the same bytes for the same name, so a standby accepts what its
predecessor issued, and a repeated launch call carries the same user data, as EC2's idempotency demands.
"""

import hmac
import ipaddress
import secrets
import time
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Literal, Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from ebbtide.transport.identity import Identity, tls_name

LIFETIME = timedelta(days=20 * 365)
CLOCK_ALLOWANCE = timedelta(days=1)

# These run on the workers' machines. Their certificates serve only to listen, so that a store which admits this
# authority's client certificates does not admit a job.
_LISTEN_ONLY = ("job-", "launch-")


class _Stored(msgspec.Struct, frozen=True):
    format: Literal[1]
    master: bytes
    created: int


class Authority:
    """Issues the identities of one deployment."""

    def __init__(self, stored: _Stored) -> None:
        self._stored = stored
        self._key = self._derive_key("root", "")
        self._subject = _subject("Ebbtide " + self._derive("subject", "").hex()[:16])
        root = (
            self._certificate(self._subject, self._key, serial_from="")
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(_key_usage(signs_certificates=True), critical=True)
        )
        self.ca_pem = self._sign(root)

    @classmethod
    def create(cls) -> Self:
        return cls(_Stored(1, secrets.token_bytes(32), int(time.time())))

    @classmethod
    def load(cls, path: Path | str) -> Self:
        try:
            return cls(msgspec.json.decode(Path(path).read_bytes(), type=_Stored))
        except msgspec.DecodeError as error:
            raise ValueError(f"{path} is not an Ebbtide authority file: {error}") from None

    def dump(self) -> bytes:
        """The contents of the file that `load` reads. They hold the master key."""
        return msgspec.json.encode(self._stored)

    def secret_for(self, name: str) -> str:
        return self._derive("secret", name).hex()

    def issue(self, name: str, hosts: Sequence[str] = ()) -> Identity:
        """`hosts` are further names or addresses for the certificate, for clients that check the host they dialled."""
        key = self._derive_key("leaf", name)
        usages = [ExtendedKeyUsageOID.SERVER_AUTH]
        if not name.startswith(_LISTEN_ONLY):
            usages.append(ExtendedKeyUsageOID.CLIENT_AUTH)
        names = [x509.DNSName(tls_name(name)), *map(_host_name, hosts)]
        certificate = (
            self._certificate(_subject(tls_name(name)), key, serial_from="\0".join([name, *hosts]))
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(_key_usage(signs_certificates=False), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
        )
        key_pem = key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        return Identity(name, self.secret_for(name), self.ca_pem, self._sign(certificate), key_pem.decode())

    def _derive(self, purpose: str, name: str) -> bytes:
        return hmac.digest(self._stored.master, f"{purpose}\0{name}".encode(), "sha256")

    def _derive_key(self, purpose: str, name: str) -> ec.EllipticCurvePrivateKey:
        # P-256, since browsers refuse Ed25519. 255 bits stay below the group's order.
        return ec.derive_private_key((int.from_bytes(self._derive(purpose, name)) >> 1) + 1, ec.SECP256R1())

    def _certificate(
        self, subject: x509.Name, key: ec.EllipticCurvePrivateKey, serial_from: str
    ) -> x509.CertificateBuilder:
        created = datetime.fromtimestamp(self._stored.created, UTC)
        return (
            x509.CertificateBuilder()
            .subject_name(subject)
            .issuer_name(self._subject)
            .public_key(key.public_key())
            .serial_number(int.from_bytes(self._derive("serial", serial_from)[:16]) + 1)
            .not_valid_before(created - CLOCK_ALLOWANCE)
            .not_valid_after(created + LIFETIME)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        )

    def _sign(self, builder: x509.CertificateBuilder) -> str:
        certificate = builder.sign(self._key, hashes.SHA256(), ecdsa_deterministic=True)
        return certificate.public_bytes(serialization.Encoding.PEM).decode()


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _key_usage(signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=signs_certificates,
        crl_sign=signs_certificates,
        encipher_only=False,
        decipher_only=False,
    )
