package dev.tutti.server.backup;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import dev.tutti.core.runtime.ObjectStore;
import dev.tutti.replication.snapshot.BucketLocation;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** An {@link ObjectStore} on an S3 server, with the AWS SDK's default credentials and region. The first call loads the SDK. */
public final class S3ObjectStore implements ObjectStore {
    private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;
    private static final int MAX_DELETED_KEY_COUNT = 1000;
    private static final int MAX_ATTEMPT_COUNT = 6;
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);

    /** Ends a blocked write, to which the socket's timeout does not apply. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

    static final Duration CALL_TIMEOUT = Duration.ofMinutes(4);

    private static final Map<Optional<String>, S3Client> CLIENTS_BY_ENDPOINT = new ConcurrentHashMap<>();

    private final BucketLocation location;
    private final String bucket;
    private final String prefix;

    /** Does not block. */
    public S3ObjectStore(BucketLocation location) {
        this.location = location;
        bucket = location.bucket();
        prefix = location.prefix().isEmpty() ? "" : location.prefix() + "/";
    }

    private static S3Client createClient(Optional<String> endpoint) {
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
                // Content-MD5 protects each upload. Many servers lack the SDK's newer checksums and their encoding.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Such servers require Content-MD5 for a deletion too, which the SDK no longer sends by itself.
                .addPlugin(LegacyMd5Plugin.create())
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(overrides -> overrides
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .apiCallTimeout(CALL_TIMEOUT)
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .circuitBreakerEnabled(false)
                                // A truncated XML response is reported as one of these.
                                .retryOnException(SdkClientException.class)
                                .build()));
        endpoint.ifPresent(url -> builder.endpointOverride(URI.create(url)).forcePathStyle(true));
        return builder.build();
    }

    @Override
    public Optional<ObjectHead> findHead(String key) throws IOException {
        return callUnless(
                        List.of(HTTP_NOT_FOUND),
                        key,
                        client -> client.headObject(
                                request -> request.bucket(bucket).key(prefix + key)))
                .map(head -> new ObjectHead(head.contentLength(), head.eTag()));
    }

    @Override
    public Optional<ObjectContent> findContent(String key) throws IOException {
        return callUnless(
                List.of(HTTP_NOT_FOUND),
                key,
                client ->
                        client.getObject(request -> request.bucket(bucket).key(prefix + key), S3ObjectStore::readBody));
    }

    @Override
    public byte[] readRange(String key, long offset, int length) throws IOException {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        return callUnless(
                        List.of(HTTP_NOT_FOUND, HTTP_RANGE_NOT_SATISFIABLE),
                        key,
                        client -> client.getObject(
                                        request -> request.bucket(bucket)
                                                .key(prefix + key)
                                                .range(range),
                                        S3ObjectStore::readBody)
                                .bytes())
                .filter(content -> content.length == length)
                .orElseThrow(() -> new EOFException(location + "/" + key + " is missing, or lacks " + range));
    }

    /** A connection that ends early is retried, so that it is not taken for a short object. */
    private static ObjectContent readBody(GetObjectResponse response, InputStream body) {
        var content = new byte[Math.toIntExact(response.contentLength())];
        try {
            new DataInputStream(body).readFully(content);
        } catch (IOException e) {
            throw RetryableException.create("the response is incomplete: " + e, e);
        }
        return new ObjectContent(content, response.eTag());
    }

    @Override
    public void write(String key, byte[] content) throws IOException {
        var _ = call(key, client -> client.putObject(createPut(key, content).build(), createBody(content)));
    }

    @Override
    public boolean writeIfUnchanged(String key, byte[] content, @Nullable String expectedTag) throws IOException {
        PutObjectRequest.Builder put = createPut(key, content);
        PutObjectRequest request = (expectedTag == null ? put.ifNoneMatch("*") : put.ifMatch(expectedTag)).build();
        return callUnless(
                        List.of(HTTP_PRECON_FAILED, HTTP_CONFLICT),
                        key,
                        client -> client.putObject(request, createBody(content)))
                .isPresent();
    }

    private PutObjectRequest.Builder createPut(String key, byte[] content) {
        return PutObjectRequest.builder().bucket(bucket).key(prefix + key).contentMD5(Md5Utils.md5AsBase64(content));
    }

    /** Unlike {@link RequestBody#fromBytes}, it does not copy content. */
    private static RequestBody createBody(byte[] content) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    }

    @Override
    public String beginUpload(String key) throws IOException {
        return call(
                        key,
                        client -> client.createMultipartUpload(
                                request -> request.bucket(bucket).key(prefix + key)))
                .uploadId();
    }

    @Override
    public String uploadChunk(String key, String uploadId, int chunkIndex, byte[] content) throws IOException {
        return call(
                        key,
                        client -> client.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(prefix + key)
                                        .uploadId(uploadId)
                                        .partNumber(chunkIndex + 1)
                                        .contentMD5(Md5Utils.md5AsBase64(content)),
                                createBody(content)))
                .eTag();
    }

    @Override
    public void completeUpload(String key, String uploadId, List<String> chunkTags) throws IOException {
        List<CompletedPart> parts = IntStream.range(0, chunkTags.size())
                .mapToObj(index -> CompletedPart.builder()
                        .partNumber(index + 1)
                        .eTag(chunkTags.get(index))
                        .build())
                .toList();
        var _ = call(
                key,
                client -> client.completeMultipartUpload(request -> request.bucket(bucket)
                        .key(prefix + key)
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))));
    }

    @Override
    public void abortUploads(String keyPrefix, Predicate<String> isSelectedKey) throws IOException {
        List<MultipartUpload> uploads = call(
                keyPrefix,
                client -> client
                        .listMultipartUploadsPaginator(
                                request -> request.bucket(bucket).prefix(prefix + keyPrefix))
                        .uploads()
                        .stream()
                        .toList());
        for (MultipartUpload upload : uploads) {
            String key = upload.key().substring(prefix.length());
            if (isSelectedKey.test(key)) {
                var _ = callUnless(
                        List.of(HTTP_NOT_FOUND),
                        key,
                        client -> client.abortMultipartUpload(request ->
                                request.bucket(bucket).key(upload.key()).uploadId(upload.uploadId())));
            }
        }
    }

    @Override
    public List<String> listKeys(String keyPrefix, String afterKey, String endKey) throws IOException {
        return call(
                keyPrefix,
                client -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket)
                                .prefix(prefix + keyPrefix)
                                .startAfter(prefix + afterKey))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(prefix.length()))
                        .takeWhile(key -> key.compareTo(endKey) < 0)
                        .toList());
    }

    @Override
    public void delete(List<String> keys) throws IOException {
        for (List<ObjectIdentifier> batch : keys.stream()
                .map(key -> ObjectIdentifier.builder().key(prefix + key).build())
                .gather(Gatherers.windowFixed(MAX_DELETED_KEY_COUNT))
                .toList()) {
            List<S3Error> errors = call(
                            keys.getFirst(),
                            client -> client.deleteObjects(request -> request.bucket(bucket)
                                    .delete(delete -> delete.objects(batch).quiet(true))))
                    .errors();
            if (!errors.isEmpty()) {
                throw new IOException("cannot delete s3://" + bucket + "/"
                        + errors.getFirst().key() + ": " + errors.getFirst().code());
            }
        }
    }

    private <T> T call(String key, Function<S3Client, T> operation) throws IOException {
        return callUnless(List.of(), key, operation).orElseThrow();
    }

    /** Returns empty if the response has one of expectedStatusCodes. */
    private <T> Optional<T> callUnless(List<Integer> expectedStatusCodes, String key, Function<S3Client, T> operation)
            throws IOException {
        try {
            return Optional.of(operation.apply(CLIENTS_BY_ENDPOINT.computeIfAbsent(
                    Optional.ofNullable(location.endpoint()), S3ObjectStore::createClient)));
        } catch (SdkException | UncheckedIOException e) {
            if (e instanceof S3Exception refusal && expectedStatusCodes.contains(refusal.statusCode())) {
                return Optional.empty();
            }
            throw new IOException("the request for " + location + "/" + key + " failed: " + e.getMessage(), e);
        }
    }
}
