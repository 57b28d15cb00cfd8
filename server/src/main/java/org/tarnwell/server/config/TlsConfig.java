package org.tarnwell.server.config;

/** The PEM files of an HTTPS listener: a certificate chain and an unencrypted PKCS#8 key. */
public record TlsConfig(String certificateFile, String privateKeyFile) {}
