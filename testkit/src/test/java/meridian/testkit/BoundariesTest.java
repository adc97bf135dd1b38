package meridian.testkit;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.EarlierReleases;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The rules of `docs/architecture.md`, checked on the compiled classes.
class BoundariesTest {
    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("meridian");

    /// What the simulator runs, and can repeat from a seed only if it reaches the world through ports alone.
    private static final String[] DECISIONS = {"meridian.protocol..", "meridian.replica..", "meridian.client.core.."};

    private static final Pattern THE_WORLD = Pattern.compile("""
            java\\.lang\\.(Thread|ProcessBuilder|Runtime)\\..*
            | java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|getProperty|identityHashCode|exit)
            | java\\.lang\\.(Math\\.random|Object\\.wait)
            | java\\.(net|nio\\.file|nio\\.channels)\\..* | java\\.io\\.(File|RandomAccessFile).* | io\\.netty\\..* | org\\.rocksdb\\..*
            | java\\.time\\.(Clock\\..*|.*\\.now)
            | java\\.security\\.SecureRandom\\..* | java\\.util\\.(UUID\\.randomUUID|Timer\\..*)
            | java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom|CountDownLatch|locks\\.LockSupport)\\..*
            | java\\.util\\.concurrent\\.CompletableFuture\\.(join|get|.*Async|orTimeout)
            | java\\.util\\..*\\.parallel.*
            """, Pattern.COMMENTS);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        protocol  | protocol
        transport | protocol
        server    | protocol transport
        replica   | protocol
        node      | protocol transport server replica
        client    | protocol transport
        gateway   | protocol transport server client
        cli       | protocol transport server replica node client gateway
        """)
    void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
        String[] packages = Arrays.stream((module + " " + allowed).split(" ", -1))
                .map(name -> "meridian." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("meridian." + module + "..")
                .should()
                .dependOnClassesThat(resideInAnyPackage("meridian..").and(not(resideInAnyPackage(packages))))
                .check(CODE);
    }

    @Test
    void theSdkBringsNoHttpServerOrMetricsLibrary() {
        noClasses()
                .that()
                .resideInAnyPackage("meridian.protocol..", "meridian.transport..", "meridian.client..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("meridian.server..", "io.netty.handler.codec.http..", "io.micrometer..")
                .check(CODE);
    }

    @Test
    void decisionsHaveNoThreadsSocketsFilesClocksOrDice() {
        DescribedPredicate<JavaAccess<?>> theWorld = DescribedPredicate.describe(
                "the target is a thread, socket, file, clock or unseeded randomness",
                access -> THE_WORLD
                        .matcher(access.getTargetOwner().getName() + "." + access.getName())
                        .matches());
        noClasses()
                .that()
                .resideInAnyPackage(DECISIONS)
                .should()
                .accessTargetWhere(theWorld)
                .check(CODE);
    }

    /// In a cold JVM they can deadlock: see `journal/bugs/layout-hangs.md`.
    @Test
    void theProductStartsNoVirtualThread() {
        DescribedPredicate<JavaAccess<?>> startsOne = DescribedPredicate.describe(
                "the target starts virtual threads",
                access -> access.getName().matches("ofVirtual|.*VirtualThread.*|mapConcurrent"));
        noClasses()
                .that()
                .resideOutsideOfPackage("meridian.testkit..")
                .should()
                .accessTargetWhere(startsOne)
                .check(CODE);
    }

    @Test
    void orderingsPoliciesOnlyAnswerAndItsMechanismKnowsNoTime() {
        noClasses()
                .that()
                .resideInAnyPackage(inReplica("liveness", "availability", "flow", "timing"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "meridian.protocol.port..", "meridian.replica.signing..", "meridian.replica.consensus..")
                .check(CODE);
        noClasses()
                .that()
                .resideInAnyPackage(inReplica("consensus"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.time..",
                        "meridian.protocol.port..",
                        "meridian.replica.timing..",
                        "meridian.replica.liveness..")
                .check(CODE);
    }

    @Test
    void theSharedPipelineKnowsNothingOfVotingOrAuditing() {
        noClasses()
                .that()
                .resideInAnyPackage(inReplica("ledger", "storage", "follower", "catchup", "membership"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(inReplica("pool", "consensus", "signing", "seat", "audit"))
                .check(CODE);
    }

    @Test
    void aGatewaysJobsUseOnlyThoseBelowThemAndAreReachedThroughItAlone() {
        String[] jobs = Stream.of("read", "failover", "write", "trust", "port")
                .map(job -> "meridian.client.core." + job)
                .toArray(String[]::new);
        for (int below = 1; below < jobs.length; below++) {
            noClasses()
                    .that()
                    .resideInAPackage(jobs[below])
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(Arrays.copyOf(jobs, below))
                    .check(CODE);
        }
        noClasses()
                .that()
                .resideOutsideOfPackage("meridian.client.core..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(Arrays.copyOf(jobs, jobs.length - 1))
                .check(CODE);
    }

    @Test
    void whatFindsThePaymentsOfEarlierReleasesCannotPay() {
        String legacy = "meridian.gateway.iso.legacy";
        noClasses()
                .that(resideInAnyPackage(legacy).or(equivalentTo(EarlierReleases.class)))
                .should()
                .dependOnClassesThat(belongToAnyOf(Decision.class, Gateway.class, OperationsBuilder.class))
                .orShould()
                .callConstructorWhere(
                        target(owner(assignableTo(Operation.class).and(not(equivalentTo(Operation.Cancel.class))))))
                .check(CODE);
        noClasses()
                .that()
                .haveNameMatching("meridian\\.gateway\\.iso\\.(Decider|Decision|Kinship|Likeness|Identity)(\\$.*)?")
                .should()
                .dependOnClassesThat(resideInAnyPackage(legacy).or(equivalentTo(CutOver.class)))
                .orShould()
                .callMethodWhere(target(nameMatching("cutOver|fourth|isUpgraded|rulesVersion")))
                .check(CODE);
    }

    @Test
    void theTestKitsCodeIsInNoOtherJarAndNoOtherCodeIsInIts() {
        for (JavaClass type : CODE) {
            String module = type.getPackageName().split("\\.", -1)[1];
            String source = type.getSource().orElseThrow().getUri().toString();
            assertFalse(module.equals("testkit") != source.contains("/testkit/target/"), type + " is in " + source);
        }
    }

    @Test
    void packagesFormNoCycles() {
        slices().matching("meridian.(**)").should().beFreeOfCycles().check(CODE);
    }

    private static String[] inReplica(String... packages) {
        return Arrays.stream(packages)
                .map(name -> "meridian.replica." + name + "..")
                .toArray(String[]::new);
    }
}
