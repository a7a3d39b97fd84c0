package dev.tutti.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.session.ProgrammaticArguments;
import com.datastax.oss.driver.internal.core.context.NettyOptions;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OrderedShutdownSessionBuilderTest {
    @Test
    void adminThreadsRunUntilTheLastIoTaskHasEnded() throws Exception {
        DriverConfigLoader config = DriverConfigLoader.programmaticBuilder()
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .build();
        NettyOptions netty = new OrderedShutdownSessionBuilder()
                .buildContext(config, ProgrammaticArguments.builder().build())
                .getNettyOptions();
        var adminThreads = netty.adminEventExecutorGroup();
        var wereAdminThreadsStopped =
                netty.ioEventLoopGroup().submit(() -> adminThreads.awaitTermination(1, TimeUnit.SECONDS));

        var _ = netty.onClose().sync();

        assertThat(wereAdminThreadsStopped.get()).isFalse();
        assertThat(adminThreads.isTerminated()).isTrue();
    }
}
