package dev.tutti.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BucketLocationTest {
    @ParameterizedTest
    @CsvSource({"s3://my-bucket, ''", "s3://my-bucket/, ''", "s3://my-bucket/a/b.c/, a/b.c"})
    void parsesBucketAndPrefix(String url, String expectedPrefix) {
        assertThat(BucketLocation.parse(url, "http://[::1]:8333"))
                .isEqualTo(new BucketLocation("my-bucket", expectedPrefix, "http://[::1]:8333"));
    }

    @ParameterizedTest
    @CsvSource({
        "s3://key:secret@bucket/a,",
        "s3://bucket/a?key=secret,",
        "s3://bucket/secret/../a,",
        "s3://bucket//secret,",
        "s3:/bucket/secret,",
        "s3://bucket/a, http://key:secret@127.0.0.1",
        "s3://bucket/a, secret:8333"
    })
    void refusesMalformedValueWithoutQuotingIt(String url, String endpoint) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> BucketLocation.parse(url, endpoint))
                .withMessageNotContaining("secret");
    }
}
