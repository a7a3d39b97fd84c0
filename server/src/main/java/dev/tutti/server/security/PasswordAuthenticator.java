package dev.tutti.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tutti.cql.Authenticator;
import dev.tutti.server.config.ConfigurationException;
import dev.tutti.server.security.NodeCredentials.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks passwords off the event loops. A successful check is remembered, so a fleet of clients that
 * reconnects costs one slow hash per role.
 */
public final class PasswordAuthenticator implements Authenticator {
    private static final Logger LOGGER = LoggerFactory.getLogger(PasswordAuthenticator.class);
    private static final int MAX_REMEMBERED_CHECKS = 1024;
    private static final int MAX_REMEMBERED_REFUSALS = 16_384;

    /**
     * After a mismatch, the thread pauses for this multiple of the hash's time, so guessing gets a quarter of a core.
     */
    private static final int MISMATCH_PAUSE_FACTOR = 3;

    private static final String MAC_ALGORITHM = "HmacSHA256";

    /** Well-formed, as slow as a role's hash, and without a known password. */
    private static final String ABSENT_ROLE_HASH =
            "pbkdf2-sha256$" + PasswordHash.CHOSEN_PASSWORD_ITERATIONS + "$" + "A".repeat(22) + "$" + "A".repeat(43);

    private final @Nullable NodeCredentials credentials;
    private final HashQueue roleHashes =
            new HashQueue(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));

    /** The administrator's hash is fast, so guesses at roles must not delay it. */
    private final HashQueue administratorHashes = new HashQueue(1);

    /** Keyed by a MAC under a key of this process. A null value is a mismatch, which the cache does not keep. */
    private final AsyncCache<String, Boolean> checks =
            Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_CHECKS).buildAsync();

    /** The hash codes of the keys of checks that a full queue refused. A client repeats its password, unlike a guesser. */
    private final Cache<Integer, Boolean> refusals =
            Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_REFUSALS).build();

    private final SecretKeySpec macKey =
            new SecretKeySpec(PasswordHash.generatePassword().getBytes(UTF_8), MAC_ALGORITHM);
    private volatile Map<Account, String> hashByAccount;

    /**
     * @param credentialsDirectory null if no login is required
     * @throws ConfigurationException if an account's hash cannot be loaded
     */
    public PasswordAuthenticator(@Nullable Path credentialsDirectory) {
        credentials = credentialsDirectory == null ? null : new NodeCredentials(credentialsDirectory);
        hashByAccount = readHashes();
    }

    /** Applies changed passwords of the accounts. Invalid files are logged and ignored. Blocks. */
    public void reloadAccounts() {
        try {
            hashByAccount = readHashes();
        } catch (ConfigurationException e) {
            LOGGER.warn("Keeping the previous passwords: {}", e.getMessage());
        }
    }

    @Override
    public boolean isLoginRequired() {
        return credentials != null;
    }

    /** Returns the account that the credentials prove. Its hash is fast, so this runs on the calling thread. */
    public Optional<Account> findAccount(String userName, String password) {
        return hashByAccount.entrySet().stream()
                .filter(entry -> entry.getKey().getUserName().equals(userName)
                        && PasswordHash.matches(password, entry.getValue()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    @Override
    public CompletableFuture<LoginResult> checkPassword(
            String roleName, String password, @Nullable String passwordHash, String clientAddress) {
        boolean isAdministrator = roleName.equals(Account.ADMIN.getUserName());
        String storedHash = isAdministrator ? hashByAccount.get(Account.ADMIN) : passwordHash;
        String hash = storedHash == null ? ABSENT_ROLE_HASH : storedHash;
        LoginResult success = isAdministrator ? LoginResult.ACCEPTED_AS_ADMINISTRATOR : LoginResult.ACCEPTED;
        HashQueue queue = isAdministrator ? administratorHashes : roleHashes;
        String key = computeMac(hash + "$" + password);
        boolean isRetry = refusals.asMap().remove(key.hashCode()) != null;
        CompletableFuture<Boolean> check = checks.get(
                key,
                (_, _) -> queue.submitHashing(
                        clientAddress, roleName, isRetry, () -> checkWithPenalty(password, hash) ? true : null));
        queue.promoteTask(check, clientAddress, roleName);
        return check.whenComplete((_, failure) -> {
                    if (failure != null) {
                        refusals.put(key.hashCode(), true);
                    }
                })
                .thenApply(isMatch -> isMatch == null ? LoginResult.REJECTED : success);
    }

    @Override
    public @Nullable String getAdministratorHash() {
        return hashByAccount.get(Account.ADMIN);
    }

    @Override
    public CompletableFuture<String> hashPassword(
            String clientRoleName, String password, @Nullable String currentHash) {
        return roleHashes.submitHashing(
                "",
                clientRoleName,
                () -> currentHash != null && PasswordHash.matches(password, currentHash)
                        ? currentHash
                        : PasswordHash.createHash(password, PasswordHash.CHOSEN_PASSWORD_ITERATIONS));
    }

    private static boolean checkWithPenalty(String password, String hash) {
        long startNanos = System.nanoTime();
        boolean isMatch = PasswordHash.matches(password, hash);
        try {
            TimeUnit.NANOSECONDS.sleep(isMatch ? 0 : MISMATCH_PAUSE_FACTOR * (System.nanoTime() - startNanos));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return isMatch;
    }

    private String computeMac(String text) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(macKey);
            return Base64.getEncoder().encodeToString(mac.doFinal(text.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM, e);
        }
    }

    private Map<Account, String> readHashes() {
        var hashes = new EnumMap<Account, String>(Account.class);
        if (credentials != null) {
            for (Account account : Account.values()) {
                hashes.put(account, readHash(credentials.getPasswordHashFile(account)));
            }
        }
        return hashes;
    }

    private static String readHash(Path file) {
        try {
            String hash = Files.readString(file).strip();
            if (!PasswordHash.isWellFormed(hash)) {
                throw new ConfigurationException(file + " does not hold a password hash; run `tutti init` again");
            }
            return hash;
        } catch (IOException e) {
            throw new ConfigurationException("cannot read " + file + ": " + e, e);
        }
    }
}
