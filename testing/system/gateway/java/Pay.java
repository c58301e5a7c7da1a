import java.time.Instant;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.AccountsApi;
import org.openapitools.client.api.PaymentsApi;
import org.openapitools.client.model.Instruction;
import org.openapitools.client.model.Party;
import org.openapitools.client.model.PaymentStatus;

/** Pays through the generated client. Arguments: the gateway's URL, a token, and the debtor's and creditor's IBANs. */
public class Pay {
    public static void main(String[] arguments) throws ApiException {
        ApiClient client = new ApiClient();
        client.updateBaseUri(arguments[0]);
        client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + arguments[1]));
        PaymentsApi payments = new PaymentsApi(client);
        Instruction payment = new Instruction().id("java/1").createdAt(Instant.now().toString()).amount("12.50")
            .currency("EUR").debtor(new Party().iban(arguments[2])).creditor(new Party().iban(arguments[3]));
        PaymentStatus first = payments.submitPayment(payment, 30000);
        System.out.println(first.getStatus());
        System.out.println(first.equals(payments.submitPayment(payment, 30000)));
        System.out.println(first.equals(payments.getPayment("java/1", 0)));
        System.out.println(payments.submitPayment(payment.id("java/2").amount("1.005"), 0).getReason().getCode());
        System.out.println(new AccountsApi(client).listEntries("EUR", 0L).getEntries().get(0).getDirection());
    }
}
