package dev.tutti.server.security;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** Salted PBKDF2-HMAC-SHA256 hashes in the form {@code pbkdf2-sha256$iterations$salt$hash}. */
final class PasswordHash {
    /** For passwords that people choose. It is OWASP's recommendation, about 150 ms of CPU. */
    static final int CHOSEN_PASSWORD_ITERATIONS = 600_000;

    /** For passwords from {@link #generatePassword}, whose 192 random bits already defeat guessing. */
    static final int GENERATED_PASSWORD_ITERATIONS = 1_000;

    private static final int GENERATED_PASSWORD_BYTES = 24;
    private static final int SALT_BYTES = 16;
    private static final int HASH_BITS = 256;
    private static final Pattern FORMAT =
            Pattern.compile("pbkdf2-sha256\\$([1-9]\\d{0,6})\\$([\\w-]{22})\\$([\\w-]{43})");
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
    private static final SecureRandom RANDOM = new SecureRandom();

    private PasswordHash() {}

    static String generatePassword() {
        return ENCODER.encodeToString(generateBytes(GENERATED_PASSWORD_BYTES));
    }

    static String createHash(String password, int iterationCount) {
        byte[] salt = generateBytes(SALT_BYTES);
        return "pbkdf2-sha256$" + iterationCount + "$" + ENCODER.encodeToString(salt) + "$"
                + ENCODER.encodeToString(deriveKey(password, salt, iterationCount));
    }

    static boolean isWellFormed(String hash) {
        return FORMAT.matcher(hash).matches();
    }

    /** A malformed hash matches no password. */
    static boolean matches(String password, String hash) {
        Matcher matcher = FORMAT.matcher(hash);
        if (!matcher.matches()) {
            return false;
        }
        Base64.Decoder decoder = Base64.getUrlDecoder();
        byte[] actual = deriveKey(password, decoder.decode(matcher.group(2)), Integer.parseInt(matcher.group(1)));
        return MessageDigest.isEqual(actual, decoder.decode(matcher.group(3)));
    }

    private static byte[] generateBytes(int byteCount) {
        var bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    private static byte[] deriveKey(String password, byte[] salt, int iterationCount) {
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterationCount, HASH_BITS))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", e);
        }
    }
}
